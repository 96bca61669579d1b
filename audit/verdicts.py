"""What was checked of each promise, and the evidence against it."""

from collections import Counter, defaultdict
from collections.abc import Iterator

PROMISES = range(1, 69)


class Verdicts:
    def __init__(self) -> None:
        self.counts: dict[int, Counter[str]] = defaultdict(Counter)
        self.broken: dict[int, list[str]] = defaultdict(list)
        self.notes: list[str] = []

    def count(self, promise: int, what: str, number: int = 1) -> None:
        if number:
            self.counts[promise][what] += number

    def fail(self, promise: int, evidence: str) -> None:
        self.broken[promise].append(evidence)

    def require(self, promise: int, what: str, ok: object, evidence: str) -> None:
        self.count(promise, what)
        if not ok:
            self.fail(promise, evidence)

    def add(self, other: "Verdicts", label: str | None = None) -> None:
        prefix = f"{label}: " if label else ""
        for promise in PROMISES:
            self.counts[promise].update(other.counts[promise])
            self.broken[promise] += [prefix + evidence for evidence in other.broken[promise]]
        self.notes += [prefix + note for note in other.notes]

    def lines(self, most: int = 8) -> Iterator[str]:
        for promise in PROMISES:
            counts = ", ".join(f"{number:,} {what}" for what, number in self.counts[promise].items())
            if evidence := self.broken[promise]:
                yield f"P{promise:<2} BROKEN {len(evidence)} times ({counts})"
                yield from (f"      {line}" for line in evidence[:most])
            else:
                yield f"P{promise:<2} held ({counts})" if counts else f"P{promise:<2} not exercised"
        yield from (f"note: {note}" for note in self.notes)
