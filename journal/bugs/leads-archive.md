# Four leads on the archive

A tester of the archive (a model) had these from reading.

| Lead | Outcome |
|---|---|
| A restart skips a scrub. | Fixed with cellar-5. |
| `bundles --without archive` with `archive = "none"` keeps `at_risk`, so nothing commits again. | It now refuses. Test: `no_bundle_names_a_place_that_apply_cannot_reach_or_lacks_the_archive_that_a_limit_needs`. |
| A malformed `archive.json` stops a node from starting. | Kept. The error names the file, as for any other in a bundle. A new bank that started without it would ignore its `at_risk`. |
| `upgrade` does not wait for the archive. | It is winch-3. |
