// A fetch that carries a Freshet session to services behind the Go client's middleware.
// Requests may overlap: a response replaces only the tokens that its own request carried.
export function newSession() {
  const held = new Set();

  // The notes in a token that is not our own are of another user's reads.
  function take(headers, own, cached) {
    const parts = headers.get("Freshet-Token")?.match(/[^, ]+/g)?.filter((part) => own || !part.startsWith("f1.65534."));
    if (parts) held.add({ parts: cached ? parts.map(opened) : parts });
  }

  async function send(url, options) {
    const sent = [...held];
    const token = join(sent.flatMap((entry) => entry.parts));
    const headers = new Headers(options.headers);
    headers.set("Freshet-Token", token);
    // fetch would hide a redirect and its token, so the middleware is asked to leave the following to us.
    if (follows(options)) headers.set("Freshet-Location", "?");

    const redirect = follows(options) && seesRedirects ? "manual" : options.redirect;
    const response = await fetch(url, { ...options, headers, redirect });
    // A response from a cache, or from a proxy's error page, did not start from our token.
    const replaces = response.headers.get("Freshet-Token-Replaces");
    const own = replaces === digest(token);
    const cached = !own && Boolean(replaces) && replaces !== digest("") && /^(GET|HEAD)$/i.test(options.method ?? "GET");
    // A long token comes as what it adds to ours, which no overlapping response may then replace. An empty digest says so.
    // A proxy may drop that header. If it matters, the token has a part of shard 65535, which asks for strict reads.
    const shortened = replaces === null ? /(^|[, ])f1\.65535\./.test(response.headers.get("Freshet-Token")) : replaces === "";
    if (own || shortened) sent.forEach((entry) => held.delete(entry));
    if (shortened && token) held.add({ parts: token.split(",") });
    take(response.headers, own || !replaces, cached);
    return response;
  }

  return async (url, options = {}) => {
    if (url instanceof Request) [url, options] = await unpack(url, options);
    take(new Headers(options.headers), true);
    for (let redirects = 0; redirects <= 20; redirects++) {
      const response = await send(url, options);
      const redirected = follows(options) && [301, 302, 303, 307, 308].includes(response.status);
      const location = response.headers.get("Freshet-Location") ?? (redirected ? response.headers.get("Location") : null);
      if (location === null) return response;
      await response.body?.cancel();

      url = new URL(location, response.url);
      options = afterRedirect(options, response.status);
      if (url.origin !== new URL(response.url).origin) {
        // Another origin gets neither tokens nor secrets.
        for (const name of ["Authorization", "Cookie", "Freshet-Token", "Proxy-Authorization"]) options.headers.delete(name);
        const last = await fetch(url, options);
        take(last.headers);
        return last;
      }
    }
    throw new TypeError("too many redirects");
  };
}

const follows = (options) => (options.redirect ?? "follow") === "follow";

// A proxy's own redirect has no Freshet-Location. A browser hides it, but sends the token on only to an origin
// that allows that header. Other runtimes would send it anywhere.
const seesRedirects = globalThis.location === undefined;

// unpack returns the URL and options that a Request stands for. It reads the body, which a redirect may need again.
async function unpack(input, options) {
  const request = new Request(input, options);
  const all = { referrer: input.referrer, referrerPolicy: input.referrerPolicy, ...options };
  for (const name of ["method", "headers", "signal", "redirect", "credentials", "mode", "cache", "integrity", "keepalive"]) {
    all[name] = request[name];
  }
  if (!["GET", "HEAD"].includes(request.method)) all.body = await request.blob();
  return [request.url, all];
}

// afterRedirect returns the options with which fetch itself would go on.
function afterRedirect(options, status) {
  const method = (options.method ?? "GET").toUpperCase();
  const headers = new Headers(options.headers);
  if (status === 303 ? method === "HEAD" : status > 303 || method !== "POST") return { ...options, headers };
  for (const name of ["Type", "Encoding", "Language", "Location"]) headers.delete(`Content-${name}`);
  return { ...options, headers, method: "GET", body: undefined };
}

// join keeps a token short enough for any proxy: past 2 KB, it names whole shards in place of keys.
function join(parts) {
  const token = [...new Set(parts)].join(",");
  if (token.length <= 2048) return token;
  return [...joinPositions(parts), ...joinTickets(parts.map(readTicket).filter(Boolean))].join(",");
}

function joinPositions(parts) {
  const highest = new Map();
  for (const part of parts) {
    const [, log, hex] = /^(f1(?:\.\d+){3})\.([\da-f]+)(?:\.|$)/i.exec(part) ?? [];
    if (!log) continue; // A malformed part covers no write.
    const lsn = BigInt(`0x${hex}`);
    // The top 16 bits tell apart the stores of one server.
    const name = `${log}.${lsn >> 48n}`;
    if (lsn > (highest.get(name)?.lsn ?? -1n)) highest.set(name, { log, lsn });
  }
  return [...highest.values()].map(({ log, lsn }) => `${log}.${lsn.toString(16)}`);
}

// A ticket names transactions, from first to id. Its era is its shard, badge, database, epoch, timeline and run.
function readTicket(part) {
  const [, whole, kind, era, mark, id, key = ""] = /^(f2\.([pcm])((?:\.[\da-f]+){6})\.([\da-f]+)\.([\da-f]+))(\..*)?$/.exec(part) ?? [];
  const [, last, rest] = kind === "p" ? ["", "", key] : (/^(\.[\da-f]+)(\..*|)$/.exec(key) ?? []);
  if (!whole || last === undefined) return undefined;
  return { whole: whole + last, era, key: rest, mark: BigInt(`0x${mark}`), id: BigInt(`0x${id}`), first: BigInt(`0x${kind === "m" ? last.slice(1) : id}`) };
}

// No ticket covers another, since transactions commit in any order. If too many are left without their keys, each era's become one range.
function joinTickets(tickets) {
  const keyless = [...new Set(tickets.map(({ whole }) => whole))];
  if (keyless.join(",").length <= 2048) return keyless;
  const ranges = new Map();
  for (const ticket of tickets) {
    const range = ranges.get(ticket.era) ?? { ...ticket };
    for (const name of ["mark", "id"]) if (ticket[name] > range[name]) range[name] = ticket[name];
    if (ticket.first < range.first) range.first = ticket.first;
    ranges.set(ticket.era, range);
  }
  const hex = (...numbers) => numbers.map((n) => n.toString(16)).join(".");
  return [...ranges.values()].map(({ era, mark, id, first }) => (first < id ? `f2.m${era}.${hex(mark, id, first)}` : `f2.p${era}.${hex(mark, id)}`));
}

// opened takes the timeline out of another user's part. It then asks for as much, and is never reported lost.
function opened(part) {
  const ticket = readTicket(part);
  if (ticket) {
    const [shard, badge, , epoch, , run] = ticket.era.slice(1).split(".").map((hex) => BigInt(`0x${hex}`));
    return `f1.${shard}.${epoch * 100000n}.${2n ** 31n + 2n * run}.${((badge << 48n) | (1n << 47n) | ticket.mark).toString(16)}${ticket.key}`;
  }
  const [, shard, epoch, log, hex, key] = /^(f1\.\d+)\.(\d+)\.(\d+)\.([\da-f]+)(\..*|)$/i.exec(part) ?? [];
  if (!(log >= 2 ** 31) || epoch.padStart(5, "0").endsWith("00000")) return part;
  return `${shard}.${BigInt(epoch.slice(-14, -5)) * 100000n}.${log - (log % 2)}.${(BigInt(`0x${hex}`) | (1n << 47n)).toString(16)}${key}`;
}

// digest is the 64-bit FNV-1a hash, in hexadecimal.
function digest(token) {
  let hash = 0xcbf29ce484222325n;
  for (const c of token) hash = BigInt.asUintN(64, (hash ^ BigInt(c.charCodeAt(0))) * 0x100000001b3n);
  return hash.toString(16);
}
