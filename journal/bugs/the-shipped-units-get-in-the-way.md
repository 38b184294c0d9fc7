# The shipped units and the Compose file got in the way

A review of `deploy/` against the manuals of systemd and Docker found these.

| fault | cause | fix |
|---|---|---|
| After a power cut nothing started until a time server answered. | All roles waited for `time-sync.target`, and that has no limit. | Boxes have a unit that does not wait. A drop-in limits the others' wait. |
| A machine could not run a box and a witness. | The instance's name was the role. | In `ppool-box@` it names only the flags. |
| A restored virtual machine went unnoticed by its box. | Only root may read its id, and the failure was ignored. | The unit makes the id readable, and a box that cannot read it says so. |
| A later read of that id that failed counted as a restore. | No id differs from an id. | Only another id counts. |
| Compose never started again once its marker was lost. | `init` refuses boxes that hold data. | `init --unless-formatted` |
| Each stop of a container took ten seconds. | Process 1 ignores SIGTERM. | `init: true` |

**Cost.** A box that can read the id for the first time takes its file for a copy, once.

**Tests.** `init_can_be_run_at_every_start` and `only_another_id_counts_as_a_restored_machine`. Neither systemd nor Docker has run these files.
