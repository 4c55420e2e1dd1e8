# evict-1: a proxy's connection was ended before its streams

- **Found by** CI on a busy machine, where `unread_replies_are_evicted_and_their_connection_goes_on_serving_others` failed once. With twelve copies on two cores it failed 4 of 246 runs.
- **How it showed.** A trusted proxy began to read 14 large replies at once while its thread's memory was nearly full. The gateway closed the whole connection, and so lost all 14. No answer was wrong.
- **Cause.** The end of each reply is charged to the connection while the library holds it. That outweighed any one stream, so the connection was chosen first.
- **Fix.** A trusted proxy's connection has no weight of its own while it has streams. The failing test is unchanged. It then passed 800 such runs.
- **That was half of it.** Weights rank only the holdings of one network. A tester (a model) showed that the connection still went first with many forwarded addresses, which is the usual case.
  It now has a step of its own, after every stream that is slow or unpaid. To spare it until the last step would let unread replies behind a proxy keep newcomers out, so it goes once such connections hold a quarter of the memory.
- **A wrong guess.** The run took over 5 s, so h2's memory of reset streams was suspected first.
- **Cost.** None on a payment's path.
- **Test.** `a_proxys_streams_go_before_its_connection_whatever_is_unsent`; and `a_proxys_streams_go_before_its_connection_though_they_are_of_many_networks`, which failed before.
