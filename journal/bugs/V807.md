# V807: a Python watch brought lost parts back, or reported a loss twice

## Found by
An independent tester (a model), and a reviewer (a model) by reading.

## How it showed
Beside a watch, all of a session's reads got `LOST` (V806), or one loss was reported twice. A watch could also yield a row that its session had been told was lost, or trust a node whose hidden pause the reads had noticed.

## Cause
A watch merged its first copy of the token back with each row, added a part for each, and ignored the session's verdict. Its connections had their own record of clocks.

## Fix
A row passes only through `Tokens.follow`, which replaces the watch's last parts, and refuses if the session has heard of a loss since the watch began. The watch then begins again from the session. It also does so before it reports a loss, if the session has parts that it has not sent. All of a cache's connections share one record of each clock.

## Cost
After a loss, each of the session's watches gets its row again.

## Test
The last tests of test_watch_rules.py that use `node`, and `test_a_first_watch_doubts_a_node_whose_pause_the_reads_have_noticed`.
