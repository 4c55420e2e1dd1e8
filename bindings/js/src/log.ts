// The format of a Node wallet's file: a header, and then a log of records, one to a line.
//
// A record holds one write, and names the revision that the write expected, its *parent*. It counts only if that is the revision
// which the records before it have left. So of two processes that append at once, the first in the file wins, and both can tell.
// The first records, the *base*, have no parent and hold every row. A record without changes *seals* the file: no later one counts.

import { fstatSync, readSync } from "node:fs";
import { crc32 } from "node:zlib";
import { storageTrouble } from "./errors.js";
import type { Change } from "./types.js";

const HEADER = Buffer.from("tallow-wallet 1\n");
/** No field is a full stop, so only a record that was written to its end has this. */
const END = Buffer.from("\t.");
/** What a power cut leaves of a sector inside a record. One changed bit can make a single zero, of a space. */
const HOLE = Buffer.alloc(2);
const CHECKSUM_BYTES = 8;
const NEWLINE = 10;
/** A base's record has so many rows, so that no string nears the longest that Node allows. */
const BASE_ROWS = 1000;
export const REVISION = "revision";

/** What the records up to some moment add up to, without the rows. */
export interface Head {
  revision: string;
  isSealed: boolean;
  baseBytes: number;
  /** The record that set the revision, and where it is. A file that has it there is the same file, or a copy. */
  line: Buffer;
  offset: number;
}

const checksum = (body: Buffer) => crc32(body).toString(16).padStart(CHECKSUM_BYTES, "0");
const damaged = (why: string) => storageTrouble("storage_damaged", `the wallet's file ${why}`);

/** It begins with a newline too, which ends any record that a crash has cut short. */
export function record(parent: string, changes: readonly Change[]): Buffer {
  const fields = changes.map(([key, value]) => (value === undefined ? key : `${key} ${value}`));
  if (fields.some((field) => /[\t\n]/.test(field))) throw new Error("a row has a tab or a newline");
  const body = Buffer.from([parent, ...fields].join("\t"));
  return Buffer.concat([Buffer.from(`\n${checksum(body)}`), body, END, Buffer.of(NEWLINE)]);
}

/** The parts of a new file that holds these rows. */
export function* base(rows: Map<string, string>): Generator<Buffer> {
  yield HEADER;
  const others = [...rows].filter(([key]) => key !== REVISION);
  for (let at = 0; at < others.length; at += BASE_ROWS) yield record("", others.slice(at, at + BASE_ROWS));
  yield record("", [[REVISION, rows.get(REVISION)]]);
}

export function apply(changes: readonly Change[], rows: Map<string, string>): void {
  for (const [key, value] of changes) {
    if (value === undefined) rows.delete(key);
    else rows.set(key, value);
  }
}

/** Gives nothing for a line that was not written in full. A power cut may leave a record's end, and zeros before that. */
function parse(line: Buffer): { parent: string; changes: Change[] } | undefined {
  const body = line.subarray(CHECKSUM_BYTES, -END.length);
  if (line.toString("latin1", 0, CHECKSUM_BYTES) !== checksum(body) || body.length === 0) {
    if (!line.includes(END) || line.includes(HOLE)) return undefined;
    const zero = line.indexOf(0);
    if (zero < 0) throw damaged("has a record that fails its checksum");
    // A lost sector leaves a single zero only in place of a record's first or last newline.
    const [before, after] = [parse(line.subarray(0, zero)), parse(line.subarray(zero + 1))];
    return before ?? after;
  }
  const [parent = "", ...fields] = body.toString().split("\t");
  const change = (field: string): Change => {
    const space = field.indexOf(" ");
    return space < 0 ? [field, undefined] : [field.slice(0, space), field.slice(space + 1)];
  };
  return { parent, changes: fields.map(change) };
}

function readFrom(file: number, offset: number, most = Infinity): Buffer {
  const bytes = Buffer.allocUnsafe(Math.max(0, Math.min(most, fstatSync(file).size - offset)));
  for (let length = 0; length < bytes.length; ) {
    const count = readSync(file, bytes, length, bytes.length - length, offset + length);
    if (count === 0) return bytes.subarray(0, length);
    length += count;
  }
  return bytes;
}

/** Whether the open file has this format. */
export function isLog(file: number): boolean {
  const start = readFrom(file, 0, HEADER.length);
  const version = /^tallow-wallet (\d+)/.exec(start.toString("latin1"))?.[1];
  if (version && version !== "1") throw storageTrouble("storage_failed", `this release cannot read version ${version} of the file`);
  return start.equals(HEADER);
}

/** Plays the records that follow a head, or all of them. `onRecord` is told of each, and whether it counts. */
function play(
  bytes: Buffer,
  offset: number,
  head: Head | undefined,
  onRecord: (parent: string, changes: Change[], counts: boolean) => void,
): Head {
  for (let start = 0, end; start < bytes.length; start = end + 1) {
    end = bytes.indexOf(NEWLINE, start);
    if (end < 0) end = bytes.length;
    const line = bytes.subarray(start, end);
    const parsed = parse(line);
    if (!parsed) continue;
    const { parent, changes } = parsed;
    const counts = parent === (head?.revision ?? "") && !head?.isSealed;
    const revision = changes.findLast(([key]) => key === REVISION)?.[1];
    if (counts && head && changes.length === 0) head = { ...head, isSealed: true };
    if (counts && revision !== undefined) {
      head = { revision, isSealed: false, baseBytes: head?.baseBytes ?? offset + end, line, offset: offset + start };
    }
    onRecord(parent, changes, counts);
  }
  if (!head) throw damaged("is cut short");
  // The line must not keep all of the file's bytes in memory.
  return { ...head, line: Buffer.from(head.line) };
}

/** Reads all of an open file. */
export function readAll(file: number): { head: Head; rows: Map<string, string> } {
  const [rows, revisions] = [new Map<string, string>(), new Set([""])];
  const head = play(readFrom(file, HEADER.length), HEADER.length, undefined, (parent, changes, counts) => {
    if (!revisions.has(parent)) throw damaged("lacks a record that a later one follows");
    if (!counts) return;
    apply(changes, rows);
    revisions.add(rows.get(REVISION) ?? "");
  });
  return { head, rows };
}

/** Reads only what has been appended since a known head, unless the file has been replaced. */
export function readHead(file: number, known: Head | undefined): Head {
  if (!known || !readFrom(file, known.offset, known.line.length).equals(known.line)) return readAll(file).head;
  const offset = known.offset + known.line.length;
  return play(readFrom(file, offset), offset, { ...known, isSealed: false }, () => undefined);
}
