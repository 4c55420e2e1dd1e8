//! Faults in the bank: nodes that die or freeze, and zones that are cut off.

use crate::rig::{Market, until};
use rustix::process::Signal;
use std::process::{Command, Stdio};
use std::thread::{scope, sleep};
use std::time::Duration;
use tallow::{ClusterNode, Process};
use tallow_chaos::Network;
use tallow_wallet::seeded;

/// The bank's nodes, with a proxy on every link between two.
pub struct Nodes {
    processes: Vec<Process>,
    nodes: Vec<ClusterNode>,
    network: Network,
}

fn start(node: &ClusterNode) -> Process {
    Process::spawn(Command::new(&node.command[0]).args(&node.command[1..]).stderr(Stdio::null())).unwrap()
}

impl Nodes {
    /// Replaces those of a bank that was started with `--no-restart`.
    pub fn take_over(market: &Market) -> Self {
        let (peers, network) = (market.bank.cluster().unwrap().nodes, Network::new().unwrap());
        let (mut nodes, mut processes) = (market.bank.cluster().unwrap().nodes, Vec::new());
        peers.iter().for_each(|node| market.bank.signal(&node.name, Signal::KILL).unwrap());
        for node in &mut nodes {
            until("the node's end", || !std::path::Path::new(&format!("/proc/{}", node.pid)).exists());
            for peer in peers.iter().filter(|peer| peer.role != "gateway" && peer.name != node.name) {
                let proxy = network.route(&node.name, &peer.name, peer.address.parse().unwrap()).unwrap();
                node.command.push(format!("--route={}={proxy}", peer.name));
            }
            processes.push(start(node));
        }
        market.run(&["status", "--dir=bank", "--wait=2min"]);
        Self { processes, nodes, network }
    }

    /// Returns how many nodes were harmed, and how many partitions there were.
    pub fn harm_until(&mut self, is_over: impl Fn() -> bool + Sync) -> [usize; 2] {
        let Self { processes, nodes, network } = self;
        let repeat = |rest_ms: u64, fault: &mut dyn FnMut()| {
            let rest = |()| sleep(Duration::from_millis(seeded().u64(rest_ms..4 * rest_ms)));
            std::iter::from_fn(|| (!is_over()).then(&mut *fault)).map(rest).fold(0, |count, ()| count + 1)
        };
        scope(|scope| {
            let partitions = scope.spawn(|| repeat(2500, &mut || partition(nodes, network)));
            let harmed = repeat(1000, &mut || {
                let victim = seeded().usize(..nodes.len());
                harm(&nodes[victim], &mut processes[victim]);
            });
            [harmed, partitions.join().unwrap()]
        })
    }
}

fn harm(node: &ClusterNode, process: &mut Process) {
    assert!(process.is_running(), "{} has ended by itself", node.name);
    if seeded().bool() {
        process.signal(Signal::KILL).unwrap();
        until("the node's end", || !process.is_running());
        *process = start(node);
    } else {
        process.signal(Signal::STOP).unwrap();
        sleep(Duration::from_secs(2));
        process.signal(Signal::CONT).unwrap();
    }
}

/// Cuts off a zone or two, in one direction or both. What was sent meanwhile is lost, or arrives late.
fn partition(nodes: &[ClusterNode], network: &Network) {
    let mut random = seeded();
    for _ in 0..random.u8(1..=2) {
        let zone = &random.choice(nodes).unwrap().zone;
        let [inside, outside] = [true, false].map(|is_inside| {
            nodes.iter().filter(|it| (it.zone == *zone) == is_inside).map(|it| it.name.clone()).collect::<Vec<_>>()
        });
        let spared = random.u8(..4);
        (spared != 0).then(|| network.cut(&inside, &outside));
        (spared != 1).then(|| network.cut(&outside, &inside));
    }
    sleep(Duration::from_millis(random.u64(500..3000)));
    random.bool().then(|| network.lose_held_bytes());
    network.heal();
}
