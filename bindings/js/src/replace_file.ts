// Puts a new file in the place of another, so that the name leads to one or the other, whole, at every moment.

import { randomUUID } from "node:crypto";
import { readFileSync, readdirSync, renameSync, rmSync, statSync } from "node:fs";
import { mkdir, open, rm, writeFile } from "node:fs/promises";
import { basename, dirname, join } from "node:path";
import { storageTrouble } from "./errors.js";

/** This folder is deleted whole, so it must not have a name that an app might use. */
const draftsOf = (file: string) => `${file}.tallow-drafts`;

/** Returns whether it has replaced the file, which it does only if that `isAsExpected`. */
export async function replaceFile(file: string, parts: Iterable<Buffer>, isAsExpected: () => boolean): Promise<boolean> {
  const draft = join(draftsOf(file), randomUUID());
  try {
    await mkdir(dirname(draft), { recursive: true });
    await writeDraft(draft, parts, file);
    // An app that copies the wallet's folder ends its own lock, so two processes may be here. Each deletes the other's draft
    // before it checks the file. So the later of them either stops the other's rename, or sees it.
    const rivals = readdirSync(dirname(draft)).filter((name) => name !== basename(draft));
    for (const name of rivals) rmSync(join(dirname(draft), name), { force: true });
    if (!isAsExpected()) return false;
    // A journal of release 0.7.0 that is still there belongs to a file that has been deleted.
    rmSync(`${file}-journal`, { force: true });
    renameSync(draft, file);
    await syncIfPossible(dirname(file));
    return true;
  } catch (error) {
    if ((error as { code?: string }).code !== "EBUSY" || !isMountPoint(file)) throw error;
    throw storageTrouble("storage_failed", "the wallet's file is a mount point, and this write must replace it: mount its folder");
  } finally {
    // Whatever this leaves, the next replacement removes.
    await rm(dirname(draft), { recursive: true, force: true }).catch(() => undefined);
  }
}

/** Linux can mount a single file, as into a container, and no rename replaces that. Its device may be the same as its folder's. */
export function isMountPoint(file: string): boolean {
  const escaped = file.replace(/[ \t\n\\]/g, (letter) => `\\${letter.charCodeAt(0).toString(8).padStart(3, "0")}`);
  try {
    return readFileSync("/proc/self/mountinfo", "utf8").split("\n").some((line) => line.split(" ")[4] === escaped);
  } catch {
    return false;
  }
}

/** The draft has the file's permissions and, where this process may give them, its owner and group. */
async function writeDraft(draft: string, parts: Iterable<Buffer>, file: string): Promise<void> {
  // A new wallet is private, since it holds the seed.
  const [handle, old] = [await open(draft, "wx", 0o600), statSync(file, { throwIfNoEntry: false })];
  try {
    if (old) {
      await handle.chown(process.getuid?.() === 0 ? old.uid : -1, old.gid).catch(() => undefined);
      await handle.chmod(old.mode).catch(() => undefined);
    }
    await writeFile(handle, parts);
    await handle.sync();
  } finally {
    await handle.close();
  }
}

/** Windows and some shared file systems cannot sync a folder, or a file that is open only for reading. SQLite does without that too. */
export async function syncIfPossible(path: string): Promise<void> {
  try {
    const handle = await open(path, "r");
    await handle.sync().finally(() => handle.close());
  } catch (error) {
    if (!["EINVAL", "ENOTSUP", "EPERM", "EISDIR"].includes((error as { code?: string }).code ?? "")) throw error;
  }
}
