# field-9: a passing error of the bucket passed for damage

- **Found by** a tester with a faulty S3 server (a model).
- **How it showed.** For 2.5 s the server answered the read of one object with `500 InternalError`. A store left a note that the object was damaged, and the core system waited for new bases. `recover` offered to skip the object, which would have freed its coins.
- **Cause.** The fix of [ark-15](ark-14-odd-answers-pass-for-facts.md) called an object damaged after three failed reads. Amazon's "Error best practices" says to repeat a request that meets `InternalError`, and gives no time after which to stop. A share's `EIO` can be a timeout too.
- **Fix.** A failed read is never damage, so the count is gone. A store tries again, with an alarm. A restore puts such a base aside, and reads an older one or the log. If nothing makes up for it, the restore returns to it and waits, even with `--skip-damaged-objects`. `verify-archive` lists it apart from damage.
- **Not chosen.** To call it damaged after some minutes. Any limit only makes the wrong note rarer.
- **Cost.** An object that the server never reads again stays an alarm until it is pruned, or an operator deletes it.
- **Tests.** `an_object_that_the_bucket_fails_to_read_is_never_damage`, `a_restore_waits_for_an_unreadable_object_that_nothing_makes_up_for`, `an_error_that_asks_for_a_retry_is_no_fact_about_an_object`.
