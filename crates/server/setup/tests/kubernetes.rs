//! A plan that cannot run on Kubernetes gets an error that names its line.

use proptest::prelude::*;
use tallow_setup::{EXAMPLE, KUBERNETES_EXAMPLE, Plan};

/// Replaces the first `old`. The one mistake must say `cause`, on the first line that then holds `at`.
#[track_caller]
fn refuses(example: &str, old: &str, new: &str, at: &str, cause: &str) {
    let text = example.replacen(old, new, 1);
    let line = text.lines().position(|line| line.contains(at) && !line.starts_with('#')).expect("it is there") + 1;
    let mistakes = Plan::parse(&text).expect_err("it has a mistake");
    assert!(matches!(&mistakes[..], [only] if only.line == line && only.cause.contains(cause)), "{line}: {mistakes:?}");
}

#[test]
fn each_node_is_reached_by_its_service_and_replicas_are_named_like_their_pods() {
    let plan = Plan::parse(KUBERNETES_EXAMPLE).unwrap();
    assert_eq!((plan.nodes.len(), plan.spares().len()), (18, 6));
    let place = |name| plan.node(name).map(|it| (it.address.as_str(), it.pod.as_ref().unwrap().name.as_str()));
    assert_eq!(place("a-store"), Some(("a-store.tallow.svc:7200", "a-store-0")));
    assert_eq!(place("a-spare-signer-3"), Some(("a-spare-signer-3.tallow.svc:7300", "a-spare-signer-3")));
}

#[test]
fn what_cannot_run_on_kubernetes_is_named() {
    let long = format!("name = '{}'", "a".repeat(53));
    for (new, cause) in [
        ("name = 'a.signer'", "cannot be a node's name"),
        ("name = '1signer'", "cannot be a node's name"),
        (&long, "cannot be a node's name"),
        ("name = 'gateway'", "one of the bank's Services"),
        ("port = 443", "without root"),
        ("data = '/data'", "leave out `data`"),
        ("listen = '::'", "leave out `listen`"),
        ("replicas = 2", "only a spare"),
        ("disk = '1 MB'", "at least"),
    ] {
        refuses(KUBERNETES_EXAMPLE, "threads = 2", new, new, cause);
    }
    for (old, new, at, cause) in [
        ("replicas = 4", "replicas = 0", "replicas = 0", "from 1 to 32"),
        ("replicas = 4", "name = 'a-store'", "name = 'a-store'", "is taken"),
        ("\"tallow\" ", "'Tallow'", "namespace", "not a namespace"),
        ("\"tallow\" ", "'default'", "namespace", "for this bank alone"),
        ("tallow:0.8.0", "tallow 0.8.0", "image", "not an image"),
        ("# zone_label = \"", "zone_label = \"a/", "zone_label", "key of a label"),
        ("# operators = [", "operators = ['all', ", "operators", "not a network"),
        ("# secret_provider", "secret_provider", "[kubernetes]", "goes with"),
        ("[public]", "[keys]\nfile = '/keys.json'\n[public]", "[keys]", "/run/tallow-keys"),
        ("at_risk = 0", "at_risk = 'unlimited'", "[archive]", "must be an amount"),
        ("at_risk = 0", "", "[archive]", "must be an amount"),
        ("at_risk =", "token_file = '/token'\nat_risk =", "[archive]", "leave out `token_file`"),
        ("url = \"https://bank.example\"", "", "[public]", "give the `url`"),
        ("/etc/tallow-public/tls.key", "/etc/tls.key", "[public]", "two files in"),
        ("name = \"a\"", "name = 'a'\naddress = 'a1'", "address =", "leave out `address`"),
        ("eu-west-1a", "west-", "west-\"", "must end in"),
    ] {
        refuses(KUBERNETES_EXAMPLE, old, new, at, cause);
    }
    let lone = KUBERNETES_EXAMPLE.replace("{ role = \"signer\" }, ", "");
    refuses(&lone, "", "", "threads = 2", "a drain would stop the bank");
    let (before, after) = KUBERNETES_EXAMPLE.split_once("url = \"s3:").unwrap();
    let folder = format!("{before}url = 'file:///mnt'\n{}", &after[after.find("at_risk").unwrap()..]);
    refuses(&folder, "", "", "[archive]", "s3:// bucket");
}

#[track_caller]
fn accepts(example: &str, old: &str, new: &str) {
    assert!(example.contains(old));
    Plan::parse(&example.replacen(old, new, 1)).expect("it is sound");
}

#[test]
fn the_public_url_must_lead_to_the_gateways_service_unless_a_proxy_serves_it() {
    let old = "https://bank.example";
    for url in ["https://bank.example:8443", "https://[2001:db8::1]:8443/mint", "http://bank.example"] {
        refuses(KUBERNETES_EXAMPLE, old, url, url, "port 443");
    }
    for url in ["https://bank.example:443/", "https://[2001:db8::1]", "https://bank.example/a:1"] {
        accepts(KUBERNETES_EXAMPLE, old, url);
    }
    let proxied = KUBERNETES_EXAMPLE.replace("\ncertificate =", "\nproxy = true #").replace("\nkey =", "\n#");
    accepts(&proxied, old, "https://bank.example:8443");
}

#[test]
fn a_sequencers_disk_must_hold_its_log_budget() {
    let (old, with) = ("role = \"sequencer\"", |more| format!("role = 'sequencer', {more}"));
    refuses(KUBERNETES_EXAMPLE, old, &with("disk = '16 GiB'"), "disk = '", "16.0 GiB needs a `disk` of 20.0 GiB");
    refuses(KUBERNETES_EXAMPLE, old, &with("disk = '32 GiB', log_budget = '1 TiB'"), "disk = '", "needs a `disk`");
    refuses(KUBERNETES_EXAMPLE, old, &with("disk = '1 MB'"), "disk = '", "at least");
    for more in ["disk = '20 GiB'", "disk = '1 GiB', log_budget = '512 MiB'", "log_budget = '1 TiB'"] {
        accepts(KUBERNETES_EXAMPLE, old, &with(more));
    }
    accepts(KUBERNETES_EXAMPLE, "100 GiB", "1 GiB");
}

#[test]
fn an_image_must_have_a_name_that_can_be_pulled() {
    let old = "registry.example/tallow:0.8.0";
    for image in ["registry.example/Tallow:0.8.0", "Bank/tallow", "tallow:", "tallow:1+2", "https://a.example/b", "a@b"]
    {
        refuses(KUBERNETES_EXAMPLE, old, image, "image", "not an image");
    }
    let pinned = format!("[::1]:5000/tallow:1@sha256:{}", "0f".repeat(32));
    for image in ["tallow", "localhost/tallow", "Registry.Example:5000/my_bank/tallow-x.y:V0.7_RC-1", &pinned] {
        accepts(KUBERNETES_EXAMPLE, old, image);
    }
}

#[test]
fn a_plan_for_machines_needs_addresses_and_has_no_volumes() {
    refuses(EXAMPLE, "address = \"192.0.2.2\"", "", "name = \"b1\"", "needs an `address`");
    refuses(EXAMPLE, "# memory =", "disk =", "disk =", "only a node on Kubernetes");
    refuses(EXAMPLE, "# threads =", "spare = true\nreplicas =", "replicas =", "on Kubernetes");
    refuses(EXAMPLE, "# [keys]\n# file = \"/", "[keys]\nfile = \"", "[keys]", "absolute path");
    refuses(EXAMPLE, "# [keys]", "[keys]", "[keys]", "either a `file` or a `command`");
}

proptest! {
    #[test]
    fn any_edit_gives_a_plan_or_a_mistake_on_a_real_line(at in 0..KUBERNETES_EXAMPLE.len(), new in "[a-zA-Z0-9_./#\" -]{0,3}") {
        let text = format!("{}{new}{}", &KUBERNETES_EXAMPLE[..at], &KUBERNETES_EXAMPLE[at + 1..]);
        for mistake in Plan::parse(&text).err().unwrap_or_default() {
            prop_assert!((1..=text.lines().count() + 1).contains(&mistake.line));
        }
    }
}
