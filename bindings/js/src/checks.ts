// The module would turn an argument of the wrong type into another value, such as -1 into 2^64 - 1.

import { WalletError } from "./errors.js";

export function wrong(message: string): never {
  throw new WalletError("invalid_argument", message);
}

export function text(value: unknown, name: string): string {
  // Half a surrogate pair would become U+FFFD, and two ids might then be one.
  return typeof value === "string" && !/\p{Surrogate}/u.test(value) ? value : wrong(`${name} must be a string`);
}

export function whole(value: unknown, name: string, bits = 64): bigint {
  const isWhole = typeof value === "bigint" || Number.isSafeInteger(value);
  const number = isWhole ? BigInt(value as bigint | number) : -1n;
  return BigInt.asUintN(bits, number) === number ? number : wrong(`${name} must be a whole number, and in range`);
}

export function optional<T>(value: unknown, check: (value: unknown) => T): T | undefined {
  return value === undefined || value === null ? undefined : check(value);
}

/** A misspelt or misplaced option must not be dropped in silence. */
export function fields<Name extends string>(value: unknown, ...names: Name[]): Partial<Record<Name, unknown>> {
  if (typeof value !== "object" || value === null) wrong(`the options must be an object, with ${names.join(", ")}`);
  const stray = Object.keys(value).find((name) => !names.includes(name as Name));
  return stray === undefined ? value : wrong(`there is no option ${JSON.stringify(stray)}`);
}
