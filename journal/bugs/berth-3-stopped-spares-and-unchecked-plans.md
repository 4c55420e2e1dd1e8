# berth-3 and berth-4: `recover` asks for stopped spares, and three bad plans pass

**Found by** a model that followed the manual's page on Kubernetes, as far as a cleared payment. No coin was honoured twice.

- **berth-3.** With the example's plan, one of four spare signers ran. After every volume was restored from a snapshot, `recover` asked for the other three, and gave their silence as a reason why the loss was unknown.
  A signer that has run can know of later spends, so the question is fair. But stopped spares are the usual state under an autoscaler, and the bank cannot tell one that never ran.
- **berth-4.** `init` and `manifests` accept a public `url` with port 8443 though the Service has only 443, a sequencer's `disk` far below `log_budget`, and an image whose repository is in upper case. None was deployed.

The same trial found two faults of the page, which are mended: step 4 made a Secret before its namespace, and nothing named `authority`.

**Fix of berth-3.** What a signer has seen can show a loss, but never that there is none. So `recover` asks for a stopped spare signer, and names its silence as a reason, only when nothing else keeps the loss unknown.
It still lists it as not answering. After a power cut, a stopped spare had also hidden the advice to give `--disks-are-current`, which now shows.

No verdict changed. We could have left stopped spares out of the verdict too, but one whose volume was not restored may be the only node that can refute an operator's wrong word.
So a restore with `--archive-is-current` still needs them started before it says that nothing is lost.

**Fix of berth-4.** Each gets an error that names its line. Where gateways end TLS, the `url` must be HTTPS on port 443. A sequencer's `disk` must be a quarter above its `log_budget`. An image must be a name that a runtime can pull.

**Tests.** `a_stopped_spare_signer_is_asked_for_only_if_its_answer_could_make_the_loss_known`, `the_public_url_must_lead_to_the_gateways_service_unless_a_proxy_serves_it`, `a_sequencers_disk_must_hold_its_log_budget` and `an_image_must_have_a_name_that_can_be_pulled`.
