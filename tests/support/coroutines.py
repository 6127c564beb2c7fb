"""Runs coroutines that never suspend, such as the frame codec over blocking calls."""


def make_async(function):
    async def call_function(*arguments):
        return function(*arguments)

    return call_function


def run_without_loop(coroutine):
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return stop.value
    raise AssertionError("the coroutine suspended")
