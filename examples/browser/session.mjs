// A fetch that carries a Freshet session to services behind the Go client's middleware.
// Requests may overlap: a response replaces only the tokens that its own request carried.
export function newSession() {
  const held = new Set();
  return async (url, options = {}) => {
    const sent = [...held];
    const token = [...new Set(sent.flatMap((entry) => entry.parts))].join(",");
    const headers = new Headers(options.headers);
    headers.set("Freshet-Token", token);

    const response = await fetch(url, { ...options, headers });
    // A response from a cache, or from a proxy's error page, did not start from our token.
    if (response.headers.get("Freshet-Token-Replaces") === digest(token)) {
      sent.forEach((entry) => held.delete(entry));
    }
    const next = response.headers.get("Freshet-Token");
    if (next) held.add({ parts: next.split(",") });
    return response;
  };
}

// digest is the 64-bit FNV-1a hash, in hexadecimal.
function digest(token) {
  let hash = 0xcbf29ce484222325n;
  for (const c of token) hash = BigInt.asUintN(64, (hash ^ BigInt(c.charCodeAt(0))) * 0x100000001b3n);
  return hash.toString(16);
}
