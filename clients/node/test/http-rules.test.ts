import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import { once } from "node:events";
import http from "node:http";
import type { AddressInfo, Socket } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import v8 from "node:v8";
import vm from "node:vm";
import express from "express";
import type { Cache, FreshetError } from "../src/index.js";
import { Mode, Status } from "../src/wire.js";
import { lone } from "./fake.js";
import { eventually } from "./sandbox.js";

const STRICT = /^f1\.65535\.[^,]*$/;
const [OWN, OTHER] = ["f1.0.1.1.10", "f1.1.1.1.20"];
const outside = AsyncLocalStorage.snapshot();
type Handler = (request: http.IncomingMessage, response: http.ServerResponse) => unknown;

async function serve(t: TestContext, handler: Handler): Promise<string> {
  const server = http.createServer((request, response) => void handler(request, response)).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

const behind = (cache: Cache, handler: Handler): Handler => (request, response) => cache.middleware()(request, response, () => void handler(request, response));

async function call(url: string, token = "") {
  const response = await fetch(url, { headers: { "Freshet-Token": token } });
  return { status: response.status, token: response.headers.get("Freshet-Token") ?? "", body: await response.text() };
}

test("each of Express's layers runs in its own request's session, whoever calls next", async (t) => {
  const { cache } = await lone(t);
  const waiting: (() => void)[] = [];
  // The second request lets both go on, while it is still open.
  const pairUp: express.RequestHandler = (_, __, next) => void (waiting.push(next) === 2 && waiting.forEach((go) => go()));
  const url = await serve(t, express().use(cache.middleware()).get("/", pairUp, (_, response) => response.end(cache.currentSession?.token)));
  const answers = await Promise.all([call(url, OWN), call(url, OTHER)]);
  assert.deepEqual(answers.map(({ body, token }) => [body, token]), [[OWN, OWN], [OTHER, OTHER]]);
});

test("a session that the application opens around next stays", async (t) => {
  const { cache } = await lone(t);
  const app = express().use(cache.middleware(), (_, __, next) => cache.session(() => next(), OTHER));
  const url = await serve(t, app.get("/", (_, response) => response.end(cache.currentSession?.token)));
  assert.equal((await call(url, OWN)).body, OTHER);
});

test("with no session or a finished one, a read is strict while a request is open, and only then", async (t) => {
  const { node, cache } = await lone(t);
  const finished = await cache.session(() => AsyncLocalStorage.snapshot());
  const reads = async () => {
    for (const context of [outside, finished]) await context(() => cache.get("t:1").then(() => cache.getSnapshot(["t:1"])));
    return node.asked.splice(0).map(({ mode, token }) => (mode === Mode.Strict || STRICT.test(token) ? "strict" : "plain")).join();
  };
  const url = await serve(t, behind(cache, async (_, response) => response.end(await reads())));
  assert.deepEqual(await call(url), { status: 200, token: "", body: "strict,strict,strict,strict" });
  assert.equal(await reads(), "plain,plain,plain,plain");

  node.reply = () => ({ status: Status.Found, text: "{}", token: OTHER });
  assert.match((await call(url)).token, STRICT, "it has seen a recent write, which its next request must reflect");
});

test("with no session or a finished one, a read is strict while a job's session is open", async (t) => {
  const { node, cache } = await lone(t);
  const finished = await cache.session(() => AsyncLocalStorage.snapshot());
  for (const context of [outside, finished]) await cache.session(() => context(() => cache.get("t:1")));
  assert.deepEqual(node.asked.map(({ mode }) => mode), [Mode.Strict, Mode.Strict]);
});

test("a request that was never answered ends with its connection", async (t) => {
  const { node, cache } = await lone(t);
  // Libraries for WebSockets pass an upgrade through the middleware, with a response that has no socket.
  const server = http.createServer().listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  http.get({ host: "127.0.0.1", port: (server.address() as AddressInfo).port, headers: { Connection: "Upgrade", Upgrade: "websocket" } }).on("error", () => undefined);
  const [request, socket] = (await once(server, "upgrade")) as [http.IncomingMessage, Socket];
  cache.middleware()(request, new http.ServerResponse(request), () => socket.destroy());
  await once(socket, "close");
  await cache.get("t:1");
  assert.deepEqual(node.asked.map(({ mode }) => mode), [Mode.Bounded]);
});

const losingOwn = ({ token }: { token: string }) => (token.includes(OWN) ? { status: Status.Lost, token: token.replace(OWN, "") } : { status: Status.Found, text: "{}" });
const outcomeOf = (read: Promise<unknown>) => read.then(() => "row", ({ code }: FreshetError) => code);

test("a user whose read has lost its session hears of a lost write once, before any row", async (t) => {
  const { node, cache } = await lone(t);
  node.reply = losingOwn;
  const finished = await cache.session(() => AsyncLocalStorage.snapshot());
  for (const read of [() => cache.get("t:1"), () => cache.getMany(["t:1", "t:2"]), () => cache.getSnapshot(["t:1"]), () => cache.get("t:1", { strict: true })]) {
    for (const context of [outside, finished]) {
      const url = await serve(t, behind(cache, (_, response) => context<Promise<unknown>, []>(read).then(() => response.end("row"), ({ status }: FreshetError) => response.writeHead(status).end())));
      const first = await call(url, `${OWN},${OTHER}`);
      assert.deepEqual([first.status, first.token], [409, OTHER]);
      assert.equal((await call(url, first.token)).body, "row");
    }
  }
});

test("a read with no session is not told of another's lost write, and does not use it up", async (t) => {
  const { node, cache } = await lone(t);
  node.reply = losingOwn;
  const stranger = () => outside(() => outcomeOf(cache.get("t:1")));
  const url = await serve(t, behind(cache, async (_, response) => response.end(await stranger())));
  assert.deepEqual(await call(url, OWN), { status: 200, token: OWN, body: "refused" });
  const inner = () => cache.session(async () => [await stranger(), await outcomeOf(cache.get("t:1")), await stranger()], OWN);
  assert.equal((await call(await serve(t, behind(cache, async (_, response) => response.end((await inner()).join()))))).body, "refused,write_lost,row");
});

test("a job's lost write refuses no read that has no session, though a request started the job", async (t) => {
  const { node, cache } = await lone(t);
  node.reply = losingOwn;
  let afterRequest = outside;
  await call(await serve(t, behind(cache, (_, response) => ((afterRequest = AsyncLocalStorage.snapshot()), response.end()))));
  const job = () => cache.session(async () => [await outside(() => outcomeOf(cache.get("t:1"))), await outcomeOf(cache.get("t:1"))].join(), OWN);
  assert.deepEqual([await job(), await afterRequest(job)], ["row,write_lost", "row,write_lost"]);
});

test("a job whose read has lost its session gets no row before it hears of a lost write", { todo: "journal/bugs/J903.md" }, async (t) => {
  const { node, cache } = await lone(t);
  node.reply = losingOwn;
  const stranger = () => outside(() => outcomeOf(cache.get("t:1")));
  assert.deepEqual(await cache.session(async () => [await stranger(), await outcomeOf(cache.get("t:1")), await stranger()], OWN), ["refused", "write_lost", "row"]);
});

test("a read that a queue runs in a finished session is not told of that one's lost write", { todo: "journal/bugs/J911.md" }, async (t) => {
  const { node, cache } = await lone(t);
  node.reply = losingOwn;
  const finished = await cache.session(() => AsyncLocalStorage.snapshot(), OWN);
  const url = await serve(t, behind(cache, async (_, response) => response.end(await finished(() => outcomeOf(cache.get("t:1"))))));
  assert.equal((await call(url)).body, "row");
});

test("a session's unreadable token fails no other read", async (t) => {
  const { node, cache } = await lone(t);
  node.reply = ({ token }) => (token.includes(OWN) ? { status: Status.Invalid } : { status: Status.Found, text: "{}" });
  const url = await serve(t, behind(cache, async (_, response) => response.end(await outside(() => outcomeOf(cache.get("t:1"))))));
  assert.equal((await call(url, OWN)).body, "row");
});

test("a call of another service that has lost its session hears of a lost write", { todo: "journal/bugs/J903.md" }, async (t) => {
  const { node, cache } = await lone(t);
  node.reply = losingOwn;
  const url = await serve(t, behind(cache, async (_, response) => response.end(await outcomeOf(cache.get("t:1")))));
  assert.notEqual(await cache.session(() => outside(() => cache.fetch(url).then((response) => response.text(), String)), OWN), "row");
});

test("a read that a queue runs in another open session reflects its own", { todo: "journal/lost-sessions.md" }, async (t) => {
  const { node, cache } = await lone(t);
  await cache.session(() => {
    const strangers = AsyncLocalStorage.snapshot();
    return cache.session(() => strangers(() => cache.get("t:1")), OWN);
  });
  assert.ok(node.asked.some(({ mode, token }) => mode === Mode.Strict || token !== ""));
});

test("a response that is ended in a stranger's session asks for strict reads", async (t) => {
  const { cache } = await lone(t);
  const url = await serve(t, behind(cache, (_, response) => outside(() => cache.session(() => response.end()))));
  assert.match((await call(url)).token, STRICT);
});

test("a response asks for strict reads if its head leaves before its body is whole", async (t) => {
  const { node, cache } = await lone(t);
  node.reply = () => ({ status: Status.Found, text: "{}", token: OTHER });
  const handlers: Record<string, [Handler, RegExp]> = {
    streamed: [(_, response) => (response.write(" "), cache.get("t:1").then(() => response.end())), STRICT],
    headFirst: [(_, response) => (response.writeHead(200), cache.get("t:1").then(() => response.end())), STRICT],
    whole: [(_, response) => response.writeHead(200).end("a"), /^$/],
    compressed: [
      (_, response) => {
        const end = response.end.bind(response);
        response.end = () => (response.write("a"), setImmediate(end), response);
        response.end();
      },
      /^$/,
    ],
  };
  for (const [name, [handler, token]] of Object.entries(handlers)) assert.match((await call(await serve(t, behind(cache, handler)))).token, token, name);
});

test("a streamed row is covered though another request overlaps the stream", { todo: "journal/bugs/J815.md" }, async (t) => {
  const { node, cache } = await lone(t);
  let goOn = (): unknown => undefined;
  const page = await serve(t, behind(cache, (_, response) => (response.write(" "), (goOn = AsyncLocalStorage.bind(() => cache.get("t:1").then(() => response.end()))))));
  const poll = await serve(t, behind(cache, (_, response) => cache.get("t:2").then(() => response.end())));
  await cache.session(async (user) => {
    const stream = await cache.fetch(page);
    await cache.fetch(poll); // The node drops the strict part, as after 2 s.
    node.reply = () => ({ status: Status.Found, text: "{}", token: OWN });
    goOn();
    await stream.text();
    assert.notEqual(user.token, "");
  });
});

test("a server's error does not use up a loss", async (t) => {
  const { node, cache } = await lone(t);
  node.reply = () => ({ status: Status.Lost });
  const url = await serve(t, behind(cache, (_, response) => cache.get("t:1").catch(() => response.writeHead(500).end())));
  assert.deepEqual(await call(url, OWN), { status: 409, token: "", body: "" });
});

test("the middleware leaves the headers of writeHead as they are", async (t) => {
  const { cache } = await lone(t);
  const cookies = [["Set-Cookie", "a=1"], ["X", "1"], ["set-cookie", "b=2"]];
  const forms = [[undefined, { "Set-Cookie": ["a=1", "b=2"] }], [cookies], ["Fine", cookies.flat()], [{ "Set-Cookie": "a=1", "set-cookie": "b=2" }]];
  for (const form of forms) {
    const handler: Handler = (_, response) => response.writeHead(201, ...(form as [string])).end();
    const [plain, wrapped] = await Promise.all([handler, behind(cache, handler)].map(async (each) => {
      const { status, statusText, headers } = await fetch(await serve(t, each));
      return [status, statusText, headers.getSetCookie(), headers.get("X")];
    }));
    assert.deepEqual(wrapped, plain);
  }
});

test("writeHeader sends the token, as writeHead does", { skip: !("writeHeader" in http.ServerResponse.prototype) }, async (t) => {
  const { cache } = await lone(t);
  const url = await serve(t, behind(cache, (_, response) => (response as unknown as { writeHeader: typeof response.writeHead }).writeHeader(201).end("a")));
  assert.deepEqual(await call(url, OWN), { status: 201, token: OWN, body: "a" });
});

test("an object that inherits from the response has an end of its own", async (t) => {
  const { cache } = await lone(t);
  const url = await serve(t, behind(cache, (_, response) => {
    const end = response.end.bind(response);
    const heir = Object.assign(Object.create(response) as object, { end: () => end("the heir's") });
    response.end(Object.hasOwn(heir, "end") ? "its own" : "shared");
  }));
  assert.deepEqual(await call(url, OWN), { status: 200, token: OWN, body: "its own" });
});

test("a redirect is moved though its request has lost its socket", async (t) => {
  const { cache } = await lone(t);
  const url = await serve(t, behind(cache, async (request, response) => {
    for await (const piece of request) if (piece) break;
    response.writeHead(303, { Location: `${url}/next` }).end();
  }));
  const { headers } = await fetch(url, { method: "POST", body: "a", headers: { "Freshet-Location": "?" } });
  assert.equal(headers.get("Freshet-Location"), "/next");
});

test("fetch takes a Request as either argument", async (t) => {
  const { cache } = await lone(t);
  const url = await serve(t, async (request, response) => response.end([request.method, request.headers.x, request.headers["freshet-token"], await text(request)].join()));
  const request = () => new Request(url, { method: "POST", body: "a", headers: { X: "1" } });
  for (const send of [() => cache.fetch(url, request()), () => cache.fetch(request())]) {
    assert.equal(await (await send()).text(), "POST,1,,a");
    assert.equal(await (await cache.session(send, OWN)).text(), `POST,1,${OWN},a`);
  }
});

test("fetch follows its signal after a collection of garbage", async (t) => {
  v8.setFlagsFromString("--expose-gc");
  const collect = vm.runInNewContext("gc") as () => void;
  const { cache } = await lone(t);
  const url = await serve(t, (_, response) => response.write(" "));
  const stop = new AbortController();
  const response = await cache.session(() => cache.fetch(url, { signal: stop.signal }));
  let failure: Error | undefined;
  response.text().catch((error: Error) => (failure = error));
  let collections = 0;
  await eventually("the garbage is gone", () => (collect(), ++collections > 2));
  stop.abort();
  await eventually("the body fails", () => failure);
  assert.equal(failure?.name, "AbortError");
});
