"""A call's result, or its error."""
from ferro import RpcError


def answer(method, *params):
    """The result, or the error's code."""
    try:
        return method(*params)
    except RpcError as error:
        return error.code
