"""What a volume type asks of Weir."""

from collections.abc import Mapping
from dataclasses import dataclass

from .api import WeirError

EXTRA_SPECS = ("weir:copies", "weir:stripe", "weir:flash", "weir:compress")


@dataclass(frozen=True)
class Settings:
    copies: int = 3
    # `None` is the usual stripe for so many copies.
    stripe: str | None = None
    flash: str = "auto"
    compress: bool = True
    ops_per_second: int | None = None
    bytes_per_second: int | None = None

    @classmethod
    def of_type(cls, extra_specs: Mapping[str, str], qos: Mapping[str, str], usual_copies: int) -> "Settings":
        """`qos` has the QoS specs that the back end is to enforce. A limit of zero is none, as it is for libvirt."""
        for key in extra_specs:
            if key.startswith("weir:") and key not in EXTRA_SPECS:
                raise WeirError(f"there is no extra spec {key!r}: Weir has {', '.join(EXTRA_SPECS)}")
        compress = extra_specs.get("weir:compress", "on")
        if compress not in ("on", "off"):
            raise WeirError(f"weir:compress must be on or off, not {compress!r}")
        flash = extra_specs.get("weir:flash", "auto")
        if flash not in ("always", "auto", "never"):
            raise WeirError(f"weir:flash must be always, auto or never, not {flash!r}")
        copies = _number(extra_specs, "weir:copies")
        return cls(
            copies=usual_copies if copies is None else copies,
            stripe=extra_specs.get("weir:stripe"),
            flash=flash,
            compress=compress == "on",
            ops_per_second=_number(qos, "total_iops_sec") or None,
            bytes_per_second=_number(qos, "total_bytes_sec") or None,
        )


def _number(specs: Mapping[str, str], key: str) -> int | None:
    text = specs.get(key)
    if text is not None and not text.strip().isdecimal():
        raise WeirError(f"{key} must be a whole number, not {text!r}")
    return None if text is None else int(text)
