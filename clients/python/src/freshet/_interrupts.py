import sys
from traceback import walk_tb

_CALLEES = sys.stdlib_module_names | {"freshet", "psycopg", "psycopg_c", "psycopg_binary", "gevent", "eventlet"}


def is_interrupt(error: BaseException) -> bool:
    """Whether an exception is the application's, thrown into our code by a signal handler or a greenlet's time limit.

    Its class does not say: a handler may raise TimeoutError as a socket does. But it has come from code that we do not
    call, or out of a switch between greenlets. Every `except` that would swallow or replace an exception asks this.
    """
    frames = [frame for frame, _ in walk_tb(error.__traceback__)]
    modules = [type(error).__module__, *(frame.f_globals.get("__name__") for frame in frames)]
    return (
        not isinstance(error, Exception)
        or any(str(module).partition(".")[0] not in _CALLEES for module in modules)
        or any(frame.f_code.co_name.endswith("switch") for frame in frames)
    )
