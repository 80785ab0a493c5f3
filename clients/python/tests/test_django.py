import asyncio
import builtins
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextvars import Context, copy_context
from typing import Any

import django
import psycopg
import pytest
from asgiref.sync import sync_to_async
from django.conf import settings
from django.db import connections, models, transaction
from django.http import HttpResponse, HttpResponseRedirect, StreamingHttpResponse
from django.test import AsyncClient, Client, override_settings
from django.urls import path

import freshet
from freshet._http import digest
from freshet._tokens import current
from sandbox import DYING, PUT, Sandbox, astatus_of, kinds, other_database, status_of

View = Callable[[], Any]
views: list[View] = []


async def async_view(_: object) -> Any:
    return await views[-1]()


urlpatterns = [path("", lambda _: views[-1]()), path("async", async_view)]


@pytest.fixture(scope="module")
def model(box: Sandbox) -> Iterator[Any]:
    server = psycopg.conninfo.conninfo_to_dict(box.dsn())
    plain = {name.upper(): server.get(name, "") for name in ["host", "port", "user", "password"]}
    plain |= {"ENGINE": "django.db.backends.postgresql", "NAME": server["dbname"]}
    pooled = {**plain, "OPTIONS": {"pool": {"min_size": 1}, "server_side_binding": True}}
    settings.configure(
        DATABASES={"default": plain, "pooled": pooled, "other": {**plain, "NAME": "template1"}},
        MIDDLEWARE=["freshet.django.Middleware"],
        ROOT_URLCONF=__name__,
        ALLOWED_HOSTS=["testserver"],
    )
    django.setup()
    meta = type("Meta", (), {"app_label": "tests", "db_table": "trips"})
    fields = {"id": models.BigIntegerField(primary_key=True), "status": models.TextField()}
    yield type("Trip", (models.Model,), {"__module__": __name__, "Meta": meta, **fields})
    connections.close_all()
    connections["pooled"].close_pool()


@pytest.fixture(autouse=True)
def _set_up(model: Any, box: Sandbox, cache: freshet.Cache) -> None:
    cache.wrap(connections)  # The middleware does this too, but would give a token only a second.


def request(view: View, token: str = "", method: str = "POST", **headers: str) -> Any:
    views.append(lambda: view() or HttpResponse())
    return Client().generic(method, "/", headers={"Freshet-Token": token, **headers})


def saved(trips: Any, trip: int) -> None:
    row = trips.get(id=trip)
    row.status = "new"
    row.save()


def in_nested_blocks(trips: Any, trip: int) -> None:
    with transaction.atomic(using=trips.db), transaction.atomic(using=trips.db):
        trips.update_or_create(id=trip, defaults={"status": "new"})


def updated(trips: Any, trip: int) -> None:
    assert trips.filter(id=trip).update(status="new") == 1


def in_bulk(trips: Any, trip: int) -> None:
    trips.bulk_update([trips.model(trip, "new")], ["status"])


@pytest.mark.parametrize("database", ["default", "pooled"])
@pytest.mark.parametrize("write", [saved, in_nested_blocks, updated, in_bulk])
def test_the_next_request_sees_a_write(cache: freshet.Cache, model: Any, trip: int, write: Any, database: str) -> None:
    wrote = request(lambda: write(model.objects.using(database), trip))
    token = wrote["Freshet-Token"]
    assert (kinds(token), wrote["Freshet-Token-Replaces"]) == ({"token"}, digest(""))
    read = request(lambda: HttpResponse(status_of(cache, trip)), token)
    assert (read.content, read["Freshet-Token-Replaces"]) == (b"new", digest(token))
    assert cache.current_session is None
    assert request(lambda: HttpResponse(model.objects.using(database).count()))["Freshet-Token"] == ""


def test_the_middleware_alone_wraps_connections(model: Any, trip: int) -> None:
    from django.db.backends.signals import connection_created

    from freshet.django import _wrap

    assert connection_created.disconnect(_wrap)
    connections.close_all()
    assert request(lambda: updated(model.objects, trip))["Freshet-Token"]


def test_a_commit_hook_sees_the_write(cache: freshet.Cache, model: Any, trip: int) -> None:
    seen = []
    with cache.session(), transaction.atomic():
        updated(model.objects, trip)
        transaction.on_commit(lambda: seen.append(status_of(cache, trip)))
    assert seen == ["new"]


def test_an_async_view_sees_its_write(cache: freshet.Cache, model: Any, trip: int) -> None:
    async def view() -> Any:
        await model.objects.filter(id=trip).aupdate(status="new")
        await sync_to_async(connections.close_all)()
        return HttpResponse(await astatus_of(cache, trip))

    views.append(view)
    response = asyncio.run(AsyncClient().post("/async"))
    assert (response.content, response["Freshet-Token-Replaces"]) == (b"new", digest(""))


def test_a_streamed_body_has_the_session(cache: freshet.Cache, model: Any, trip: int) -> None:
    def view() -> Any:
        updated(model.objects, trip)
        return StreamingHttpResponse(status_of(cache, trip) for _ in range(2))

    for chunk in request(view).streaming_content:
        assert (chunk, cache.current_session) == (b"new", None)


def test_a_connection_that_dies_during_the_token_fails_no_atomic_block(box: Sandbox) -> None:
    def view() -> None:
        with transaction.atomic(using="other"), connections["other"].cursor() as cursor:
            cursor.execute("INSERT INTO freshet.rows VALUES (1)")

    with other_database(box, DYING):
        response = request(view)
    assert (response.status_code, kinds(response["Freshet-Token"])) == (200, {"strict"})


def test_a_malformed_token_is_refused_and_replaced() -> None:
    response = request(pytest.fail, "nonsense")
    assert (response.status_code, response["Freshet-Token"]) == (400, "")
    assert response["Freshet-Token-Replaces"] == digest("nonsense")


@pytest.mark.parametrize(("kind", "status"), [(freshet.RefusedError, 503), (freshet.WriteLostError, 409)])
def test_a_failed_read_has_a_status_and_a_token(kind: type[freshet.FreshetError], status: int) -> None:
    def view() -> None:
        raise kind("why")

    response = request(view, "f1.0.1.1.1")
    assert (response.status_code, response["Freshet-Token"]) == (status, "f1.0.1.1.1")


def test_a_response_that_others_may_get_names_no_key() -> None:
    token = "f1.0.1.1.100.dHJpcHM6NDI"
    assert request(HttpResponse, token, "GET")["Freshet-Token"] == "f1.0.1.1.100"
    assert request(HttpResponse, token, "POST")["Freshet-Token"] == token


@pytest.mark.parametrize(("parts", "only_additions"), [(300, True), (600, False)])
def test_a_long_token_that_cannot_be_joined_loses_no_part(parts: int, only_additions: bool) -> None:
    token = ",".join(f"f1.{shard}.1.1.100" for shard in range(parts))
    response = request(HttpResponse, token, "GET")
    assert kinds(response["Freshet-Token"]) == {"strict"} if only_additions else response["Freshet-Token"] == token
    assert response["Freshet-Token-Replaces"] == ("" if only_additions else digest(token))
    assert response.get("Cache-Control") == ("no-store" if only_additions else None)


def test_a_long_token_is_joined_in_a_response_and_in_a_call(cache: freshet.Cache) -> None:
    tickets = ",".join(f"f2.p.0.0.1.1.1.1.{0x1000 + xid:x}.{xid:x}" for xid in range(0x100, 0x300))

    def view() -> None:
        assert cache.current_session
        cache.current_session.add(tickets)

    with cache.session(tickets) as session:
        assert session.outgoing("GET").headers["Freshet-Token"] == "f2.m.0.0.1.1.1.1.12ff.2ff.100"
    assert request(view)["Freshet-Token"] == "f2.m.0.0.1.1.1.1.12ff.2ff.100"


def failing_middleware(_: object) -> Callable[[object], object]:
    return lambda _: views[-1]()


@pytest.mark.parametrize("middleware", [[], [f"{__name__}.failing_middleware"]])
@pytest.mark.parametrize("is_grouped", [False, True])
@pytest.mark.parametrize(("kind", "status"), [(freshet.RefusedError, 503), (freshet.WriteLostError, 409)])
def test_a_failed_read_has_its_status_wherever_it_was_made(
    middleware: list[str], is_grouped: bool, kind: type[freshet.FreshetError], status: int
) -> None:
    def view() -> None:
        raise builtins.ExceptionGroup("tasks", [kind("why")]) if is_grouped else kind("why")

    views.append(view)
    with override_settings(MIDDLEWARE=["freshet.django.Middleware", *middleware]):
        assert Client(raise_request_exception=False).post("/").status_code == status


def test_no_server_error_uses_up_a_loss() -> None:
    def view() -> Any:
        tokens = current.get()
        assert tokens
        tokens.forget(tokens.begin(), "")
        return HttpResponse(status=502)

    response = request(view, "f1.0.1.1.1")
    assert (response.status_code, response["Freshet-Token"]) == (409, "")


def test_a_streamed_body_keeps_the_session_that_it_enters(cache: freshet.Cache) -> None:
    def body() -> Iterator[str]:
        with cache.session("f1.0.1.1.7"):
            for _ in range(3):
                yield cache.current_session.token if cache.current_session else ""

    response = request(lambda: StreamingHttpResponse(body()))
    assert kinds(response["Freshet-Token"]) == {"strict"}
    assert list(response.streaming_content) == [b"f1.0.1.1.7"] * 3
    assert cache.current_session is None


@pytest.mark.parametrize("lost_by", ["write", "read"])
def test_a_thread_that_has_lost_the_session_misses_no_write(
    box: Sandbox, cache: freshet.Cache, trip: int, lost_by: str
) -> None:
    db = cache.wrap(box.db())

    def view() -> Any:
        with ThreadPoolExecutor(1) as thread:
            if lost_by == "write":
                thread.submit(db.execute, PUT, [trip, "new"]).result()
                return HttpResponse(status_of(cache, trip))
            db.execute(PUT, [trip, "new"])
            return HttpResponse(thread.submit(status_of, cache, trip).result())

    assert request(view).content == b"new"


@pytest.mark.parametrize("has_finished_session", [False, True])
@pytest.mark.parametrize("writes", [True, False])
def test_a_transaction_that_is_adrift_is_asked_whether_it_wrote(
    box: Sandbox, cache: freshet.Cache, writes: bool, has_finished_session: bool
) -> None:
    db = cache.wrap(box.db(autocommit=False))
    with cache.session():
        finished = copy_context()

    def job() -> None:
        db.execute("SELECT !! 3014::bigint" if writes else "SELECT 1")
        db.commit()

    response = request(lambda: (finished if has_finished_session else Context()).run(job))
    assert kinds(response["Freshet-Token"]) == ({"strict"} if writes else set())


def test_a_connection_that_cannot_be_wrapped_fails_each_request(
    model: Any, trip: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    connections.close_all()
    monkeypatch.setattr("freshet._psycopg._wrap_connection", lambda *_: 1 / 0)
    for _ in range(3):
        with pytest.raises(ZeroDivisionError):
            updated(model.objects, trip)


@pytest.mark.parametrize(
    ("location", "moved"), [("http://testserver/a", "/a"), ("http://testserver//a", "http://testserver//a")]
)
def test_a_redirect_is_shown_to_a_script_that_asks(location: str, moved: str) -> None:
    headers = {"Freshet-Location": "1", "Host": "testserver"}
    response = request(lambda: HttpResponseRedirect(location), "", "POST", **headers)
    assert (response.get("Location"), response["Freshet-Location"]) == (None, moved)


def test_a_call_to_another_service_brings_its_write_back(cache: freshet.Cache, model: Any, trip: int) -> None:
    with cache.session() as session:
        with session.outgoing("post") as call:
            call.merge(request(lambda: updated(model.objects, trip), call.headers["Freshet-Token"]).headers)
        assert kinds(session.token) == {"token"}
        assert status_of(cache, trip) == "new"
    with cache.session() as session, pytest.raises(TimeoutError), session.outgoing("POST"):
        raise TimeoutError
    assert kinds(session.token) == {"strict"}
