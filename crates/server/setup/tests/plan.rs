//! Each mistake in a `bank.toml` is named, with its line.

use proptest::prelude::*;
use tallow_protocol::Schedule;
use tallow_setup::{EXAMPLE, Plan};

/// Replaces the first `old` in the example. The one mistake must say `cause`, on the last line that holds `at`.
#[track_caller]
fn refuses(old: &str, new: &str, at: &str, cause: &str) {
    let text = EXAMPLE.replacen(old, new, 1);
    let line = text[..text.rfind(at).expect("the place is in the text")].matches('\n').count() + 1;
    let mistakes = Plan::parse(&text).expect_err("it has a mistake");
    assert!(matches!(&mistakes[..], [only] if only.line == line && only.cause.contains(cause)), "{line}: {mistakes:?}");
}

const LAST_NODES: &str = "node = [{";

#[test]
fn the_example_is_sound_and_its_comments_give_the_true_defaults() {
    let plan = Plan::parse(EXAMPLE).unwrap();
    assert_eq!(
        (plan.nodes.len(), plan.terms.schedule, &*plan.urls[0]),
        (12, Schedule::default(), "https://192.0.2.1:3338")
    );
    let is_default = |line: &str| line.split(' ').nth(2) == Some("=") && !line.contains("# example:");
    let spell = |line| if is_default(line) { str::trim_start_matches(line, "# ") } else { line };
    let spelt_out = EXAMPLE.lines().map(spell).collect::<Vec<_>>().join("\n");
    assert!(spelt_out.contains("\nmemory =") && spelt_out.contains("\nretry_window ="));
    let without_spans = |plan: Plan| format!("{plan:#?}").lines().filter(|line| !line.contains("span:")).collect();
    let [spelt_out, plain]: [String; 2] = [Plan::parse(&spelt_out).unwrap(), plan].map(without_spans);
    assert_eq!(spelt_out, plain);
}

#[test]
fn a_zone_with_a_majority_of_the_voters_is_refused_with_the_reason() {
    refuses("zone = \"c\"", "zone = \"a\"", LAST_NODES, "needs 3 sequencers, one in each zone, and has 2 zones");
}

#[test]
fn a_bank_must_be_whole() {
    refuses("{ role = \"sequencer\" }, ", "", LAST_NODES, "needs 3 sequencers, one in each zone, and has 2");
    refuses("[[machine.node]]\nrole = \"store\"", "", "role = \"sequencer\"\n#", "zone a has no store");
}

#[test]
fn a_zone_needs_a_store_that_is_no_spare() {
    refuses("# spare = false", "spare = true", "role = \"store\"\n", "zone a needs a store that is not a spare");
    refuses("# log_budget", "spare = true #", "spare = true #", "a sequencer takes no `spare`");
}

#[test]
fn tokens_name_no_spare_gateway() {
    let plan = Plan::parse(&EXAMPLE.replace("role = \"gateway\"\n", "role = \"gateway\"\nspare = true\n")).unwrap();
    assert_eq!(plan.urls, ["https://192.0.2.2:3338", "https://192.0.2.3:3338"]);
}

#[test]
fn healing_waits_at_least_a_minute() {
    refuses("# heal_after = \"10min\"", "heal_after = \"59s\"", "59s", "at least a minute");
    for (given, seconds) in [("1min", Some(60)), ("never", None)] {
        let plan = Plan::parse(&EXAMPLE.replace("# heal_after = \"10min", &format!("heal_after = \"{given}"))).unwrap();
        assert_eq!(plan.heal_after.unwrap().duration().map(|wait| wait.as_secs()), seconds);
    }
}

#[test]
fn nodes_cannot_share_a_name_a_port_or_an_address() {
    refuses("# threads = 8", "port = 7101 #", "role = \"signer\"\n", "port 7101 of a1 is taken by the node on line");
    refuses("# threads = 8", "name = \"a1-store\" #", "role = \"signer\"\n", "the name a1-store is taken");
    refuses("# threads = 8", "address = \"192.0.2.1:7200\" #", "role = \"signer\"\n", "192.0.2.1:7200 is taken");
    refuses("name = \"c1\"", "name = \"b1\"", "name = \"b1\"", "is also called b1");
}

#[test]
fn a_trusted_proxy_is_an_address_or_a_network_but_not_everyone() {
    for (proxy, cause) in [("proxy.example", "is not an address"), ("0.0.0.0/0", "would let every client")] {
        let line = format!(r#"trusted_proxies = ["10.0.0.7", "2001:db8::/32", "{proxy}"] #"#);
        refuses("# trusted_proxies", &line, "trusted_proxies", cause);
    }
}

#[test]
fn gateways_serve_tls_unless_a_proxy_does() {
    refuses("\nkey = ", "\n# key = ", "[public]", "give `certificate` and `key`, or `proxy = true`");
    refuses("# proxy = false", "proxy = true", "[public]", "leave out `certificate` and `key`");
}

#[test]
fn only_a_dev_bank_may_cut_the_retry_window_short() {
    refuses("# retry_window = \"30days\"", "retry_window = \"29days\"", "29days", "promised for 30 days");
    let dev =
        EXAMPLE.replace("# retry_window = \"30days\"", "retry_window = \"5s\"").replace("# dev = false", "dev = true");
    assert_eq!(Plan::parse(&dev).unwrap().terms.schedule.retry_window, 5);
}

#[test]
fn each_bad_value_is_named() {
    refuses("version = 1", "version = 2\nnovelty = 1", "version = 2", "version 2 is unknown");
    refuses("version = 1", "version =\u{a0}1", "version =", "the character U+00A0");
    refuses("# unit =", "units =", "units =", "unknown field `units`");
    refuses("# unit = \"sat\"", "unit = \"US $\"", "US $", "lower-case");
    refuses("# fee_ppk = 0", "fee_ppk = -1", "= -1", "-1");
    refuses("# active = \"90days\"", "active = \"90\"", "active = ", "not a time");
    refuses("# active = \"90days\"", "active = \"0s\"", "active = ", "from one second");
    refuses("name = \"c1\"", "name = \"../c1\"", "../c1", "cannot be a name");
    refuses("\"192.0.2.3\"", "\"192.0.2.3:7100\"", "192.0.2.3", "ports belong to nodes");
    refuses("\"192.0.2.3\"", "\"192.0.2.300\"", "192.0.2.3", "not a machine's IP address");
    refuses("role = \"signer\"", "role = \"admin\"", "\"admin\"", "is not a role");
    refuses("# threads = 8", "threads = 0", "threads = 0", "from 1 to");
    refuses("# threads = 8", "memory = \"2 GiB\"", "2 GiB", "only a store");
    refuses("# memory = \"1 GiB\"", "memory = \"8\"", "memory = ", "at least 256");
    // tomb-9
    refuses("# memory = \"1 GiB\"", "memory = \"64 MiB\"", "memory = ", "at least 256");
    refuses("# port = 7100", "port = 70000", "70000", "70000");
    refuses("# url = \"https://bank", "url = \"bank", "\"bank.example", "not a URL");
}

#[test]
fn windows_line_ends_a_byte_order_mark_and_ipv6_are_read() {
    let plan =
        Plan::parse(&format!("\u{feff}{}", EXAMPLE.replace('\n', "\r\n").replace("192.0.2.", "2001:db8::"))).unwrap();
    assert_eq!((&*plan.nodes[0].address, &*plan.urls[0]), ("[2001:db8::1]:7100", "https://[2001:db8::1]:3338"));
}

proptest! {
    #[test]
    fn any_edit_gives_a_plan_or_a_mistake_on_a_real_line(at in 0..EXAMPLE.len(), cut in 0..40_usize, new in ".{0,3}") {
        let text = [&EXAMPLE[..at], &new, EXAMPLE.get(at + cut..).unwrap_or("")].concat();
        if let Err(mistakes) = Plan::parse(&text) {
            prop_assert!(!mistakes.is_empty());
            prop_assert!(mistakes.iter().all(|mistake| (1..=text.lines().count() + 1).contains(&mistake.line)));
        }
    }
}

/// tools-5
#[test]
fn a_byte_that_is_not_utf_8_is_named_by_its_line() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, [b"\n\n# M\xfcnchen\n", EXAMPLE.as_bytes()].concat()).unwrap();
    let error = Plan::read(file.path()).unwrap_err().to_string();
    assert!(error.contains(":3: this line is not UTF-8"), "{error}");
}

#[test]
fn only_a_server_behind_tls_can_have_an_independent_clock() {
    let plan = |place: &str| {
        let text = EXAMPLE.replace("# independent_clock = false", "independent_clock = true");
        Plan::parse(&text.replace("url = \"file:///mnt/archive/tallow\"", place))
    };
    let server = |scheme| format!("url = 's3://b'\nendpoint = '{scheme}://s3.example'\ncredentials = 'keys'");
    for place in ["url = 'file:///a'".into(), server("http")] {
        assert!(plan(&place).unwrap_err()[0].cause.contains("needs an https `endpoint`"));
    }
    assert!(plan(&server("https")).unwrap().archive.unwrap().s3.unwrap().has_independent_clock);
}

#[test]
fn a_role_needs_its_own_server_and_excludes_an_access_key() {
    let s3 = |lines: &str| format!("url = 's3://bank'\nendpoint = 'https://s3.example'\n{lines}\n#");
    let (url, role) = ("url = \"file:", "role = 'arn:aws:iam::1:role/bank'");
    for (lines, cause) in [
        (role.into(), "https `sts_endpoint`"),
        (format!("{role}\nsts_endpoint = 'http://sts.example'"), "https `sts_endpoint`"),
        (format!("{role}\ncredentials = 'key'"), "not both"),
        (format!("{role}\ntoken_file = 'token'"), "absolute path"),
        ("role = ''".into(), "an ARN"),
        ("sts_endpoint = 'https://sts.example'".into(), "only for a `role`"),
        (String::new(), "`credentials` or a `role`"),
    ] {
        refuses(url, &s3(&lines), "[archive]", cause);
    }
    Plan::parse(&EXAMPLE.replacen(url, &s3(&format!("{role}\nsts_endpoint = 'https://sts.example'")), 1)).unwrap();
}
