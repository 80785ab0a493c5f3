# N605: At 64 shards, the token's header outgrew nginx (open for one request that touches most of them)

## Found by
An independent tester (a model).

## How it showed
A page read rows on 48 shards, and then wrote there. Its writes committed, nginx answered 502, and the token was gone.

## Cause
Each response repeated the whole token, with about 96 bytes for a shard that was written and read.

## Fix
Past 3 KB, a response has only the parts that its request lacked, and replaces nothing. Every caller then keeps both. That stops if the next request would pass 7 KB, since nginx refuses one of 8 for good.

## Still open
What one request adds can pass 4 KB by itself, and under `rollout` a shard has a third part. To compress the header, as [cookies](N506.md) are, would make released callers drop the token silently.

## Cost
Such a response is marked `no-store`, and its caller sheds no part until the token is short again.

## Test
`TestATokenThatOutgrowsAProxysResponseReachesItsCaller`. `TestOneRequestsWritesAndReadsOf48ShardsPassAProxy` is expected to fail.

## The open cases, as users meet them
`Middleware`'s token outgrows nginx's 4 KB, which answers 502, if one request changes the session's position on about 60 shards, or writes and reads about 40. Under `rollout`, so can a session that is active on about 48. Raise `proxy_buffer_size`.
