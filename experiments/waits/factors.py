"""Fits the effect of each setting to the samples that draws.py printed, by least squares.

Each factor's first value is the base. An effect is the change in a measure's logarithm, in percent, with its error.
"""

import math
import statistics
import sys
from itertools import combinations


def inverse(matrix: list[list[float]]) -> list[list[float]]:
    size = len(matrix)
    rows = [[*row, *(float(i == j) for j in range(size))] for i, row in enumerate(matrix)]
    for i in range(size):
        rows[i] = [it / rows[i][i] for it in rows[i]]
        for j in range(size):
            if j != i:
                rows[j] = [a - rows[j][i] * b for a, b in zip(rows[j], rows[i], strict=True)]
    return [row[size:] for row in rows]


def fit(xs: list[list[float]], ys: list[float]) -> list[tuple[float, float]]:
    columns = range(len(xs[0]))
    inverted = inverse([[sum(x[i] * x[j] for x in xs) + 1e-6 * (i == j) for j in columns] for i in columns])
    moments = [sum(x[i] * y for x, y in zip(xs, ys, strict=True)) for i in columns]
    effects = [sum(a * b for a, b in zip(row, moments, strict=True)) for row in inverted]
    errors = [y - sum(a * b for a, b in zip(x, effects, strict=True)) for x, y in zip(xs, ys, strict=True)]
    variance = sum(it * it for it in errors) / max(1, len(ys) - len(columns))
    return [(effects[i], math.sqrt(variance * inverted[i][i])) for i in columns]


def report(factors: list[str], samples: list[list[str]]) -> None:
    """A sample is its factors' levels as digits, p50, p99, and hundredths of a core: all, background and stolen."""
    levels = [(i, str(n), name) for i, it in enumerate(factors) for n, name in enumerate(it.split(",")) if n]
    names = [f"{factors[i].split('=')[0]}={name}" for i, _, name in levels] + ["background core", "stolen core"]
    # The host's speed drifts, so each stretch of samples has a level of its own.
    stretch = 20
    xs = [
        [float(it[0][i] == n) for i, n, _ in levels]
        + [float(it[4]) / 100, float(it[5]) / 100]
        + [float(index // stretch == n) for n in range(math.ceil(len(samples) / stretch))]
        for index, it in enumerate(samples)
    ]
    fits = [fit(xs, [math.log(float(it[column])) for it in samples]) for column in (1, 2, 3)]
    print(f"{len(samples)} samples{'p50':>21}{'p99':>11}{'cpu':>11}")
    for index, name in enumerate(names):
        print(f"{name:22}", *(f"{100 * it[index][0]:+6.1f}±{100 * it[index][1]:<3.1f}" for it in fits))
    # Pairs of settings that matter only together show in what the fit of p99 leaves.
    left = [
        math.log(float(it[2])) - sum(a * b for a, (b, _) in zip(x, fits[1], strict=True))
        for it, x in zip(samples, xs, strict=True)
    ]
    means = [sum(x[i] for x in xs) / len(xs) for i in range(len(levels))]
    for i, j in combinations(range(len(levels)), 2):
        [(effect, error)] = fit([[(x[i] - means[i]) * (x[j] - means[j])] for x in xs], left)
        if levels[i][0] != levels[j][0] and abs(effect) > 2.3 * error:
            print(f"{names[i]} with {names[j]}: p99 {100 * effect:+.0f}±{100 * error:.0f}")
    quartiles = [statistics.quantiles(float(it[column]) for it in samples) for column in range(1, 6)]
    print("quartiles", *("/".join(f"{it:.0f}" for it in each) for each in quartiles))


def main() -> None:
    for part in sys.stdin.read().split("factors ")[1:]:
        heading, *lines = part.splitlines()
        print(heading)
        report(heading.split(), [it.split() for it in lines if len(it.split()) == 6 and it[0].isdigit()])


if __name__ == "__main__":
    main()
