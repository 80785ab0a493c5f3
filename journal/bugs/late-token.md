# late-token: A token with no key, asked for after its bucket's release

## Found by
An independent tester (a model), on real servers.

## How it shows
A shard is restored to before a move, and takes a write to the bucket that had left. The operator releases the bucket again, and only then does the writer call `freshet.token()`.
That token has the release's epoch, so the writer gets the owner's older row with no `LOST`. The same goes for a seizure.

With a key, the call fails with FR002, unless the bucket has come back by then.

## Why no rule can report it
Behind a pool, a commit and its token may use different connections, so the database cannot tell whose commit a token is for. Sessions S and T run the same statements on the same connections in both histories:

1. S writes to the bucket. The bucket is released. T writes to another bucket. S asks for a token.
2. T writes to the bucket. The bucket is released. S writes to another bucket. S asks for a token.

The token and all records are the same, and S has lost a write only in the first. Any time may pass before the last step.
So a rule that reports the first gives `LOST` on that bucket for every later token of the shard that has no key, for good.

| Not taken | Why |
| --- | --- |
| Give tokens the earlier epoch too, for some seconds after a release | It only moves the gap, and gives those sessions a needless `LOST`. |
| Remember the epoch of each connection's last token | It costs every commit, and says nothing behind a pool. |
| Have the Go client note the epoch inside its transaction | The commit would then fail on a database with no set-up. The client sends its commit and its call in one batch, so its backend would have to stall between them for a whole release. |

## Assumption
`freshet.token` is called right after its commit, and not after a release of the bucket.

## Test
`TestATokenThatIsAskedForAfterItsBucketsReleaseHidesNoLoss` requires FR002 with the key, and is expected to fail without.
