"""Carries sessions between services in the Freshet-Token header, as docs/protocol.md describes."""

import re
from collections.abc import Mapping, MutableMapping
from typing import Protocol

from ._join import is_note, joined
from ._requests import RequestTokens, is_adrift, note_stray
from ._tokens import Sent, Tokens, is_strict_part, is_well_formed, parts_of, strict_part, without_key

TOKEN = "Freshet-Token"
REPLACES = "Freshet-Token-Replaces"
LOCATION = "Freshet-Location"

# Nginx takes 4 KB of headers in a response, and 8 KB in a request's header.
_MAX_RESPONSE_BYTES = 3 << 10
_MAX_REQUEST_BYTES = 7 << 10
_READS = ("GET", "HEAD")
_REDIRECTS = (301, 302, 303, 307, 308)

_cdn_header = re.compile(r".*-cache-control|surrogate-control|x-accel-expires", re.IGNORECASE)
"""Such a header overrides Cache-Control at a CDN."""


class Headers(Protocol):
    """A response's headers, found whatever their case, as every HTTP library's are."""

    def get(self, name: str, /) -> str | None: ...


class Incoming:
    """The session of one request to this service."""

    def __init__(self, method: str, received: str) -> None:
        self.tokens = RequestTokens(received)
        self._method = method
        self._received = received
        self._sent = self.tokens.begin()

    def stamp(self, response: MutableMapping[str, str]) -> None:
        """Puts the session's token in the response's headers."""
        tokens, received = self.tokens, self._received
        # A reverse proxy has passed the request's header on, and put the other service's in the response.
        _merge(tokens, self._method, received, self._sent, response)

        shared = may_be_shared(self._method, response)
        parts = parts_of(tokens.text)
        had = set(parts_of(received))
        added = [part for part in parts if part not in had]
        if shared:
            parts, added = ([without_key(part) for part in each] for each in (parts, added))
        whole = _text(parts, _MAX_RESPONSE_BYTES)
        # A proxy may drop the empty hash that marks additions. The strict part then does.
        additions = _text([*added, strict_part(parts)], _MAX_RESPONSE_BYTES)
        too_long = len(whole) > _MAX_RESPONSE_BYTES
        next_request_fits = len(received) + len(additions) < _MAX_REQUEST_BYTES
        # The caller then keeps its own parts, which after a loss it must not.
        only_additions = too_long and next_request_fits and not tokens.told_of_loss

        # Another user with the same token would take this response for their own.
        personal = only_additions or tokens.told_of_loss or any(map(is_note, added))
        if shared and personal:
            _forbid_storing(response)
        # A cache takes each header of a 304 by itself, so neither may go without the other.
        response[TOKEN] = additions if only_additions else whole
        response[REPLACES] = "" if only_additions else digest(received)


class Outgoing:
    """One request to another service. Send its headers, follow no redirect, and merge the response's headers.

    with session.outgoing("POST") as call:
        call.merge(requests.post(url, headers=call.headers, allow_redirects=False).headers)
    """

    def __init__(self, tokens: Tokens, method: str) -> None:
        self._tokens = tokens
        self._method = method
        self._sent = tokens.begin()
        self._merged = False
        self._header = _text(parts_of(self._sent.text), _MAX_REQUEST_BYTES)
        self.headers = {TOKEN: self._header}

    def merge(self, response: Headers) -> None:
        _merge(self._tokens, self._method, self._header, self._sent, response)
        self._merged = True

    def __enter__(self) -> "Outgoing":
        return self

    def __exit__(self, *_: object) -> None:
        if not self._merged and self._method not in _READS:
            self._tokens.add_strict_part()  # The service may have written.
        if is_adrift(self._tokens):
            note_stray()


def _merge(tokens: Tokens, method: str, header: str, sent: Sent, response: Headers) -> None:
    """Takes in a response's token. The session forgets what that leaves out only if the service started from header."""
    token, replaces = response.get(TOKEN), response.get(REPLACES)
    if token is None or not is_well_formed(token):
        return  # A malformed token covers no write.
    parts = parts_of(token)
    if replaces == digest(header):
        tokens.advance(sent, token)
    elif not replaces:
        # Additions rely on the request's parts. They come with an empty hash, which a proxy may drop.
        is_additions = replaces == "" or any(map(is_strict_part, parts))
        tokens.add(f"{header},{token}" if is_additions else token)
    elif method not in _READS or replaces == digest(""):
        tokens.add(",".join(part for part in parts if not is_note(part)))
    elif token:
        tokens.add_strict_part()  # A cache has kept the response, and its first user's losses are not this one's.


def _text(parts: list[str], size: int) -> str:
    """No part is dropped to fit, since only the part itself gets its loss reported. A proxy's refusal is loud."""
    return ",".join(joined(parts, size))


def move_location(status: int, origin: str, response: MutableMapping[str, str]) -> None:
    """A browser hides a redirect and its token from a script, which therefore asks to follow it itself."""
    if status not in _REDIRECTS or not (location := response.get("Location")):
        return
    # The request's origin may be the address behind a proxy, which corrects only Location.
    # After a second slash or a tab, a browser would see a host.
    is_own = re.match(re.escape(origin) + r"/(?![/\\\t])", location)
    response[LOCATION] = location.removeprefix(origin) if is_own else location
    del response["Location"]
    _forbid_storing(response)  # Other callers could not follow it.


def may_be_shared(method: str, response: Mapping[str, str]) -> bool:
    """Whether a cache that serves other users might keep a response."""
    control = response.get("Cache-Control", "").lower().replace(" ", "")
    directives = control.split(",")
    if "public" in directives or "s-maxage" in control or any(map(_cdn_header.fullmatch, response)):
        return True
    if "private" in directives or "no-store" in directives:
        return False
    return method in _READS or bool(control or response.get("Expires"))


def _forbid_storing(response: MutableMapping[str, str]) -> None:
    for name in list(filter(_cdn_header.fullmatch, response)):
        del response[name]
    response["Cache-Control"] = "no-store"


def digest(token: str) -> str:
    """Returns the 64-bit FNV-1a hash, in hexadecimal."""
    hashed = 0xCBF29CE484222325
    for character in token:
        hashed = ((hashed ^ ord(character)) * 0x100000001B3) & 0xFFFFFFFFFFFFFFFF
    return f"{hashed:x}"
