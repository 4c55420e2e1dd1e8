//! The rules that keep a cluster from harming the bank. `deploy/kubernetes/test` runs the objects on real parts.
#![expect(clippy::unwrap_used, reason = "the tests' helpers")]

use serde_json::Value;
use std::fs;
use std::time::Duration;
use tallow_manifests::{Error, Manifests};
use tallow_setup::{ArchiveAccess, BankFolder, KUBERNETES_EXAMPLE, Plan, PlannedCredentials};
use tempfile::TempDir;

fn bank(text: &str) -> (TempDir, BankFolder, Plan) {
    let scratch = TempDir::new().unwrap();
    let folder = BankFolder::new(scratch.path()).unwrap();
    fs::write(folder.plan_path(), text).unwrap();
    let plan = folder.plan().unwrap();
    folder.create_bank(&plan, 1_800_000_000, Duration::MAX).unwrap();
    (scratch, folder, plan)
}

fn of_kind(yaml: &str, kind: &str) -> Vec<Value> {
    serde_saphyr::from_multiple::<Value>(yaml).unwrap().into_iter().filter(|it| it["kind"] == kind).collect()
}

fn files_of(secret: &Value) -> Vec<&str> {
    secret["data"].as_object().unwrap().keys().map(String::as_str).collect()
}

#[test]
fn only_the_jobs_can_create_the_bank_and_only_until_it_has_run() {
    let (_scratch, folder, plan) = bank(KUBERNETES_EXAMPLE);
    let manifests = Manifests::new(&folder, &plan).unwrap();
    let (running, creating) = (manifests.all().unwrap(), manifests.new_bank().unwrap());
    // The Secrets' base64 could spell any word.
    let plain = manifests.without_secrets().unwrap();
    assert!(["permit", "format", "Job", "disks-are-current"].iter().all(|word| !plain.contains(word)));
    assert!(of_kind(&running, "Job").is_empty());
    assert!(of_kind(&running, "Secret").iter().flat_map(files_of).all(|file| file != "permit.json"));
    assert_eq!(of_kind(&creating, "Job").len(), 3);
    for secret in of_kind(&creating, "Secret") {
        assert_eq!(files_of(&secret), ["genesis", "node.json", "permit.json"]);
    }
    folder.withdraw_permits().unwrap();
    assert!(matches!(manifests.new_bank(), Err(Error::NotNew(_))));
    assert_eq!(manifests.all().unwrap(), running);
}

#[test]
#[ignore = "known bug: field-24"]
#[should_panic(expected = "two first logs can be made on one host")]
fn whatever_binds_a_sequencers_volume_keeps_away_from_other_sequencers() {
    let (_scratch, folder, plan) = bank(KUBERNETES_EXAMPLE);
    let jobs = of_kind(&Manifests::new(&folder, &plan).unwrap().new_bank().unwrap(), "Job");
    let keeps_away = |job: &Value| job["spec"]["template"]["spec"]["affinity"]["podAntiAffinity"].is_object();
    assert!(jobs.iter().all(keeps_away), "two first logs can be made on one host");
}

#[test]
fn applying_restarts_no_pod_and_no_marker_outlives_its_pod() {
    let (_scratch, folder, plan) = bank(KUBERNETES_EXAMPLE);
    let sets = of_kind(&Manifests::new(&folder, &plan).unwrap().all().unwrap(), "StatefulSet");
    assert_eq!(sets.len(), 14);
    assert!(sets.iter().all(|set| set["spec"]["updateStrategy"]["type"] == "OnDelete"));
    let pod = &sets[0]["spec"]["template"]["spec"];
    assert_eq!(pod["containers"][0]["args"][3], "--memory-dir=/run/tallow/marker");
    assert_eq!(pod["containers"][0]["volumeMounts"][2]["mountPath"], "/run/tallow");
    assert_eq!(pod["volumes"][1]["emptyDir"]["medium"], "Memory");
}

#[test]
fn no_secret_has_a_program_or_with_a_source_of_keys_a_seed() {
    let (_scratch, folder, plan) = bank(&format!("{KUBERNETES_EXAMPLE}[keys]\ncommand = ['/bin/fetch', '$(HOME)']\n"));
    folder.stage(&folder.plan_path()).unwrap();
    let manifests = Manifests::new(&folder, &plan).unwrap();
    let secrets = of_kind(&manifests.secrets().unwrap(), "Secret");
    assert_eq!(secrets.len(), 18);
    assert!(secrets.iter().flat_map(files_of).all(|file| file != "keys.json" && !file.starts_with("program")));
    let rest = manifests.without_secrets().unwrap();
    assert!(of_kind(&rest, "Secret").is_empty() && rest.contains("--keys-command=$$(HOME)"));
}

#[test]
fn the_plans_registry_and_storage_reach_the_jobs_and_the_nodes() {
    let text = KUBERNETES_EXAMPLE.replace("# image_pull", "image_pull").replace("# storage_class", "storage_class");
    let (_scratch, folder, plan) = bank(&text);
    let manifests = Manifests::new(&folder, &plan).unwrap();
    let (creating, sets) = (manifests.new_bank().unwrap(), of_kind(&manifests.all().unwrap(), "StatefulSet"));
    for workload in of_kind(&creating, "Job").iter().chain(&sets) {
        assert_eq!(workload["spec"]["template"]["spec"]["imagePullSecrets"][0]["name"], "registry");
    }
    let templates = sets.iter().map(|set| set["spec"]["volumeClaimTemplates"][0].clone());
    for claim in of_kind(&creating, "PersistentVolumeClaim").into_iter().chain(templates) {
        assert_eq!(claim["spec"]["storageClassName"], "ssd");
    }
}

#[test]
fn names_that_yaml_could_take_for_something_else_are_quoted() {
    let text =
        KUBERNETES_EXAMPLE.replace("eu-west-1a", "no").replace("eu-west-1b", "1_0").replace("eu-west-1c", "2027-01-01");
    let (_scratch, folder, plan) = bank(&text.replace("namespace = \"tallow\"", "namespace = \"null\""));
    let yaml = Manifests::new(&folder, &plan).unwrap().all().unwrap().replace('"', "'");
    for (key, value) in [("zone", "no"), ("zone", "1_0"), ("zone", "2027-01-01"), ("namespace", "null")] {
        assert!(yaml.contains(&format!("{key}: '{value}'\n")) && !yaml.contains(&format!(": {value}\n")), "{value}");
    }
}

#[test]
fn a_plan_that_has_not_been_applied_gets_no_secrets_but_a_new_image_needs_no_applying() {
    let (_scratch, folder, _) = bank(KUBERNETES_EXAMPLE);
    let all =
        |old, new| Manifests::new(&folder, &Plan::parse(&KUBERNETES_EXAMPLE.replacen(old, new, 1)).unwrap())?.all();
    for (old, new) in [
        ("replicas = 4", "replicas = 5"),
        ("threads = 2", "threads = 3"),
        ("threads = 2", "port = 7000"),
        ("namespace = \"tallow\"", "namespace = \"other\""),
        ("[public]", "[keys]\ncommand = ['/bin/fetch']\n[public]"),
    ] {
        assert!(matches!(all(old, new), Err(Error::StaleBundle(_))), "{new}");
    }
    assert!(all("tallow:0.8.0", "tallow:next").unwrap().contains("tallow:next"));
}

/// Payments count on the archive that the bank is leaving until the move has ended.
#[test]
fn sequencers_keep_their_token_during_a_move_to_an_archive_that_needs_none() {
    let (scratch, folder, plan) = bank(KUBERNETES_EXAMPLE);
    let vault = folder.vault(&plan).unwrap();
    ArchiveAccess::keep_as_former(folder.archive().unwrap().as_ref(), &vault).unwrap();
    let credentials = scratch.path().join("credentials");
    tallow_setup::write_atomically(&credentials, b"aws_access_key_id = a\naws_secret_access_key = b\n").unwrap();
    let mut moved = plan.clone();
    let archive = moved.archive.as_mut().unwrap();
    archive.url = "s3://another/tallow".into();
    archive.s3.as_mut().unwrap().credentials = PlannedCredentials::File(credentials);
    folder.write_bundles(&moved, &vault).unwrap();
    drop(vault);
    for set in of_kind(&Manifests::new(&folder, &moved).unwrap().without_secrets().unwrap(), "StatefulSet") {
        let (name, has_token) = (set["metadata"]["name"].to_string(), set.to_string().contains("serviceAccountToken"));
        assert_eq!(has_token, name.contains("sequencer"), "{name}");
    }
}
