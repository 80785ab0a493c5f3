// Replaces the page's content every second, which keeps the scroll position as a reload would not.
async function refresh() {
  const offline = document.getElementById("offline");
  try {
    // The origin leaves out any credentials in the address, which fetch would refuse.
    const reply = await fetch(location.origin + location.pathname, { signal: AbortSignal.timeout(2000) });
    const next = new DOMParser().parseFromString(await reply.text(), "text/html").querySelector("main");
    if (!reply.ok || !next) throw new Error(reply.statusText);
    if (getSelection().isCollapsed) swap(document.querySelector("main"), next);
    offline.hidden = true;
  } catch {
    offline.hidden = false;
  }
  setTimeout(refresh, 1000);
}

function swap(current, next) {
  const offsets = [...current.querySelectorAll(".scroll")].map((table) => table.scrollLeft);
  current.replaceWith(next);
  next.querySelectorAll(".scroll").forEach((table, i) => (table.scrollLeft = offsets[i]));
}

setTimeout(refresh, 1000);
