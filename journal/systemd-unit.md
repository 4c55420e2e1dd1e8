# Running the systemd unit

## The problem

The unit had never been run, and all nodes shared one user. It hid other bundles with mounts, but `/proc/PID/root` leads into another
process's mounts. Under a real systemd, the old unit let a gateway list a store's bundle that way and a signer's data folder directly. A
signer's own `/proc` entry was closed only because it marks itself as not dumpable once it has started.

## Options

| Option | Verdict |
|---|---|
| `LoadCredential=` | The files are copied at start, so each rotation would need a restart. It works for those who want it. |
| `DynamicUser=` | Bundles outside its managed folders would belong to an id that is later given to others. |
| A path unit that mends the owner after each copy | Changes that arrive while it runs are missed, and it takes two more files. |
| **A static user for each node, and `chown` at start and on `systemctl reload`** | Chosen. |

The bundle belongs to root and is readable by the node's group, so a node cannot change its own. That needed secrets of mode 0640 to be
accepted, as mounted ones of 0440 are. `tallow format` runs as root outside the unit, where it sees the record of
[used permits](created-once.md), and systemd hands the data folder to the node's user at its first start.

## The test

`deploy/test/run` boots Debian's systemd twice under `systemd-nspawn`, with twelve nodes in a network of their own. It takes under a minute
once Debian is unpacked. A container's reboot empties `/run` as a machine's does, but the kernel stays up.

## What we got wrong

- We expected commands that begin with `+` to run outside the unit's mounts. They keep its bind mounts, so the `chown` failed on a
  read-only bundle. The mount is now writable, and the files' modes protect them.
- The manual's `rsync -a` skips a file whose size and second of writing are unchanged, and a script can take two steps of a rotation within
  a second. One run in five failed in a way that fits this, and the manual now says `--checksum`.
- The test first passed against the old unit's `/proc` too. Its stand-in for a gateway lacked the capability that a real one has, and the
  kernel hides a process from any that has fewer capabilities.
