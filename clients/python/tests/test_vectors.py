import json
import pickle
import random
from datetime import date, datetime, timedelta, timezone
from types import SimpleNamespace
from typing import Any
from uuid import UUID

import pytest
from django.http.response import ResponseHeaders

import freshet
from freshet import _http, _join, _operations, _statements, _tokens, _wire
from sandbox import ROOT

VECTORS = json.loads((ROOT / "clients/testdata/vectors.json").read_text())


def each(name: str) -> pytest.MarkDecorator:
    return pytest.mark.parametrize("case", VECTORS[name])


@each("slots")
def test_slot(case: Any) -> None:
    assert _wire.slot_of(case["key"].encode()) == case["slot"]


@each("digests")
def test_digest(case: Any) -> None:
    assert _http.digest(case["token"]) == case["digest"]


@pytest.mark.parametrize("case", json.loads((ROOT / "internal/model/token/testdata/vectors.json").read_text())["valid"])
def test_a_part_passes_for_one_and_loses_only_its_key(case: Any) -> None:
    text = case["text"]
    assert _tokens.is_well_formed(text)
    assert _tokens.without_key(text) == (text.rpartition(".")[0] if case["key"] and not _join.is_note(text) else text)


@each("gets")
def test_get(case: Any) -> None:
    key, token = case["key"].encode(), case["token"].encode()
    assert _wire.get_frame(case["id"], case["mode"], case["wait_ms"], key, token, case["lot"]).hex() == case["hex"]


def test_answers_are_read_however_the_stream_is_cut() -> None:
    cases = VECTORS["answers"]
    stream = b"".join(bytes.fromhex(case["hex"]) for case in cases)
    for size in range(1, len(stream) + 1):
        inbox = _wire.Inbox()
        frames = [frame for at in range(0, len(stream), size) for frame in inbox.push(stream[at : at + size])]
        assert [_wire.parse_answer(body) for _, body in frames] == [
            (case["id"], case["status"], case["fresh_ms"], case["token"], case["text"].encode()) for case in cases
        ]


def test_a_garbled_stream_gives_frames_or_an_error_that_drops_the_link() -> None:
    from freshet._dispatch import _LINK_FAILURES

    stream = b"".join(bytes.fromhex(case["hex"]) for case in VECTORS["answers"])
    chance, refused = random.Random(1), 0
    for _ in range(5000):
        garbled = bytearray(stream)
        garbled[chance.randrange(len(stream))] = chance.randrange(256)
        try:
            for _, body in _wire.Inbox().push(bytes(garbled)):
                assert _wire.parse_answer(body)[1] <= _wire.LOST
        except _LINK_FAILURES:
            refused += 1
    assert refused


@each("strict_parts")
def test_strict_part(case: Any) -> None:
    assert _tokens.strict_part(_tokens.parts_of(case["held"]), case["unix_ms"] * 10**6) == case["part"]


@each("sessions")
def test_session(case: Any) -> None:
    tokens, reads = _tokens.Tokens(), {}
    for step in case["steps"]:
        if "add" in step:
            tokens.add(step["add"])
        elif "begin" in step:
            reads[step["begin"]] = tokens.begin()
        elif "lost" in step:
            tokens.forget(reads[step["lost"]], step["token"])
        else:
            assert tokens.advance(reads[step["answer"]], step["token"]) != step.get("repeat", False)
        if "holds" in step:
            assert sorted(_tokens.parts_of(tokens.text)) == step["holds"]


def test_a_session_past_the_limit_is_joined() -> None:
    tokens = _tokens.Tokens(",".join(f"f1.0.1.1.{lsn:x}" for lsn in range(5000)))
    assert tokens.text == f"f1.0.1.1.{4999:x}"


@pytest.mark.parametrize("seed", range(20))
def test_a_joined_token_covers_each_of_its_parts(seed: int) -> None:
    chance = random.Random(seed)
    tickets = [(chance.randrange(3), chance.randrange(1 << 30), chance.randrange(1 << 20)) for _ in range(200)]
    positions = [(chance.randrange(3), chance.randrange(2) << 48 | chance.randrange(1 << 30)) for _ in range(200)]
    others = [NOTE + ".a2V5", "f9.unknown"]
    parts = [f"f2.p.{shard}.0.1.1.1.1.{mark:x}.{xid:x}.a2V5" for shard, mark, xid in tickets] + others
    parts += [f"f1.{shard}.1.1.{lsn:x}.a2V5" for shard, lsn in positions]
    chance.shuffle(parts)
    wanted = set(others)
    for shard in range(3):
        marks, xids = zip(*(ticket[1:] for ticket in tickets if ticket[0] == shard), strict=True)
        wanted.add(f"f2.m.{shard}.0.1.1.1.1.{max(marks):x}.{max(xids):x}.{min(xids):x}")
        for badge in range(2):
            wanted.add(f"f1.{shard}.1.1.{max(lsn for at, lsn in positions if (at, lsn >> 48) == (shard, badge)):x}")
    half = _join.joined(parts[:200], 100)
    assert set(_join.joined(parts, 100)) == set(_join.joined(half + parts[200:], 100)) == wanted


@pytest.mark.parametrize("sql", ["", ";", "/* page */ SELECT count(*) FROM t", "-- a\nSELECT to_char(now(), 'Y')"])
def test_a_ping_or_a_leading_comment_is_no_write(sql: str) -> None:
    assert not _statements.may_write(sql)


@pytest.mark.parametrize("sql", ["/* a /* b */ SELECT */ CALL c", "/* update */ TABLE t", "/* SELECT 1 */ CALL c"])
def test_a_leading_comment_hides_no_write(sql: str) -> None:
    assert _statements.may_write(sql)


class Template(list[Any]):
    """Stands for a t-string, which needs Python 3.14."""

    interpolations = ()


def interpolated(value: object, format_spec: str = "") -> SimpleNamespace:
    return SimpleNamespace(value=value, format_spec=format_spec)


@pytest.mark.parametrize(
    ("pieces", "writes"),
    [
        (["SELECT * FROM ", interpolated("t", "i"), " WHERE a = ", interpolated("update")], False),
        ([interpolated(Template(["SELECT ", interpolated(1, "l")]), "q")], False),
        (["SELECT ", interpolated("count", "i"), "(1)"], True),
        (["SELECT ", interpolated(Template(["book(1)"]), "q")], True),
        (["DELETE FROM t WHERE a = ", interpolated(1)], True),
    ],
)
def test_a_t_string_is_judged_by_its_text(pieces: list[Any], writes: bool) -> None:
    text = _operations._text(Template(pieces), None)  # type: ignore[arg-type]
    assert text
    assert _statements.may_write(text) == writes


def test_a_session_is_shortened_by_one_caller_at_a_time() -> None:
    tokens, claims = _tokens.Tokens(), []
    for batch in range(3):
        tokens.add(",".join(f"f1.{batch}.1.1.{lsn:x}" for lsn in range(200)))
        claims.append(tokens.claim_shortening(3600))
    tokens.end_shortening()
    assert [*claims, tokens.claim_shortening(3600)] == [True, False, False, True]


@each("responses")
def test_response(case: Any) -> None:
    assert _http.may_be_shared(case["method"], ResponseHeaders(case["headers"])) == case["shared"]


@each("statements")
def test_statement(case: Any) -> None:
    assert _statements.may_write(case["sql"]) == case["may_write"]


def test_keys_are_spelled() -> None:
    at = datetime(2024, 2, 29, 11, 0, 0, 250_000, timezone(timedelta(hours=1)))
    assert freshet.key("t", "a:%") == "t:a:%"
    assert freshet.key("t", "a:%", 7, b"\xff", date(2024, 2, 29)) == "t:a%3A%25:7:ff:2024-02-29"
    assert freshet.key("t", at) == "t:2024-02-29T10:00:00.25Z"
    assert freshet.key("t", datetime(2020, 1, 10)) == "t:2020-01-10T00:00:00"
    assert freshet.key("t", UUID(int=255)) == "t:00000000-0000-0000-0000-0000000000ff"
    with pytest.raises(freshet.InvalidError):
        freshet.key("t", 1.5)  # type: ignore[arg-type]


def test_an_error_crosses_processes() -> None:
    error = pickle.loads(pickle.dumps(freshet.RefusedError("too busy", "trips:1")))
    assert (error.code, error.retryable, error.reason, error.key) == ("refused", True, "too busy", "trips:1")


SENT, OTHER, NOTE = "f1.0.1.1.100", "f1.1.1.1.200", "f1.65534.1.1.1"


@pytest.mark.parametrize(
    ("method", "token", "replaces", "holds"),
    [
        ("GET", OTHER, _http.digest(SENT), {OTHER}),
        ("GET", OTHER, "", {SENT, OTHER}),
        ("GET", OTHER, None, {SENT, OTHER}),
        ("GET", "malformed", _http.digest(SENT), {SENT}),
        ("POST", f"{OTHER},{NOTE}", "someone else's", {SENT, OTHER}),
        ("GET", OTHER, "someone else's", {SENT, "strict"}),
    ],
)
def test_a_response_replaces_only_what_it_says_it_began_from(
    method: str, token: str, replaces: str | None, holds: set[str]
) -> None:
    session = freshet.Session(_tokens.Tokens(SENT))
    with session.outgoing(method) as call:
        call.merge({"Freshet-Token": token, "Freshet-Token-Replaces": replaces})
    assert {"strict" if _tokens.is_strict_part(part) else part for part in session.token.split(",")} == holds
