//! `tallow operators` and `tallow changes`: who may run the bank, and what each has done.

use super::Operator;
use super::apply::open_vault;
use crate::terminal::print;
use anyhow::{Context, Result, ensure};
use serde_json::json;
use tallow_admin::{Change, ReadChanges, ReadView};
use tallow_protocol::{Attribution, LoggedChange, NamedOperator, NoJob, NodeId, Role, format_time};
use tallow_runtime::new_context;
use tallow_setup::BankFolder;

#[derive(Debug, clap::Subcommand)]
pub enum Order {
    /// Give an operator a certificate that runs the bank, and can neither recover it nor replace a key; needs the vault
    Add {
        /// What the log is to call the operator
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Revoke an operator's certificate, at once; needs the vault
    Remove {
        /// As `tallow operators list` has it
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Print the operators' names, one a line
    List,
}

fn parse_name(name: &str) -> Result<String, String> {
    NamedOperator::check_name(name).map(|()| name.into())
}

pub fn run(folder: BankFolder, order: Order) -> Result<()> {
    let operator = Operator::open(folder)?;
    match order {
        Order::Add { name } => add(&operator.acting_as(Role::Vault)?, &name),
        Order::Remove { name } => remove(&operator.acting_as(Role::Vault)?, &name),
        Order::List => operator.run(ReadView)?.controls.operators.iter().try_for_each(|it| print(&it.name)),
    }
}

fn find(operator: &Operator, name: &str) -> Result<Option<NamedOperator>> {
    Ok(operator.run(ReadView)?.controls.operators.into_iter().find(|it| it.name == name))
}

/// The log has the name before any certificate exists, so there is none that cannot be revoked.
fn add(operator: &Operator, name: &str) -> Result<()> {
    let vault = open_vault(operator)?.0.settle(operator)?;
    let id = NodeId(new_context::<NoJob>().random.u32(NamedOperator::IDS));
    operator.change(Change::AddOperator(NamedOperator { id, name: name.into() }))?;
    let listed = find(operator, name)?.with_context(|| format!("somebody has removed {name} meanwhile"))?;
    let path = operator.folder.write_operator(listed, &vault)?;
    print(format_args!("Give {name} bank.toml and the folder {}, to keep side by side.", path.display()))
}

fn remove(operator: &Operator, name: &str) -> Result<()> {
    let (listed, own) = (find(operator, name)?, operator.folder.admin(&operator.plan)?.credentials.identity().id);
    ensure!(listed.as_ref().is_none_or(|it| it.id != own), "operator/ here is {name}'s own; first move it away");
    operator.change(Change::RemoveOperator(name.into()))?;
    // A mistyped name must not pass for a revocation. An interrupted run has left the folder.
    let had_folder = operator.folder.remove_operator(name)?;
    ensure!(listed.is_some() || had_folder, "no operator is called {name}; see `tallow operators list`");
    print(format_args!("The certificate of {name} is revoked."))
}

pub fn print_changes(folder: BankFolder, json: bool) -> Result<()> {
    let bank = Operator::open(folder)?;
    for LoggedChange { number, position, time, attribution } in bank.run(ReadChanges)? {
        let Attribution { operator, change } = attribution;
        if json {
            print(
                json!({ "number": number, "position": position, "time": time, "operator": operator, "change": change }),
            )?;
        } else {
            // Nodes' names and addresses are an operator's own text, which must not pass for another line.
            print(format_args!(
                "{number:>4}  {}  {operator:<12}  {}",
                format_time(time),
                change.replace(char::is_control, " ")
            ))?;
        }
    }
    Ok(())
}
