"""How a check of the matching rules rejects a command."""


class Rejection(Exception):
    """Its argument is the reason."""


def require_condition(condition: object, reason: int) -> None:
    if not condition:
        raise Rejection(reason)
