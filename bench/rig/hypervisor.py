"""Imitates a hypervisor that stops hosts for tens of milliseconds, some of them far more often than others.

The figures fit the round trips that were measured between 255 real hosts (journal/where-the-time-goes.md).
"""
import contextlib, heapq, os, random, signal, threading, time
from pathlib import Path

STALL = (0.02, 0.06)  # the shortest and the longest, in seconds
# Each host goes through these levels once in CYCLE seconds. A level has its share of the cycle, and the share of its time that is lost.
LEVELS, CYCLE = [(0.5, 0.01), (0.4, 0.06), (0.1, 0.38)], 300
TICKS = os.sysconf("SC_CLK_TCK")


def stat(pid):
    """Returns the fields of a process's stat from its state on, or none if it has ended."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Host:
    """All processes of one session. If it has a view of /proc/stat, that shows a core which it has to itself, `share` times slower than a real one."""

    def __init__(self, session, core=None, view=None, share=1):
        self.session, self.core, self.view, self.share = session, core, view, share
        self.pids, self.stopped, self.ticks, self.stolen, self.idle = [], [], {}, 0, 0

    def lost_share(self, elapsed):
        at = (self.phase + elapsed / CYCLE) % 1
        for length, lost in LEVELS:
            if (at := at - length) < 0:
                break
        return lost

    def stop(self):
        # A node pauses a starting process itself, and that one must stay paused. Parents come first, so none changes its mind meanwhile.
        for pid in self.pids:
            if stat(pid)[:1] != ["T"]:
                send([pid], signal.SIGSTOP)
                self.stopped.append(pid)

    def resume(self):
        send(reversed(self.stopped), signal.SIGCONT)
        self.stopped = []

    def show(self, elapsed, btime):
        self.ticks |= {pid: int(fields[11]) + int(fields[12]) for pid in self.pids if (fields := stat(pid))}
        user, stolen = sum(self.ticks.values()) * self.share, int(self.stolen * TICKS)
        self.idle = max(self.idle, int(elapsed * TICKS) - user - stolen)
        times = " ".join(f"{t:12}" for t in [user, 0, 0, self.idle, 0, 0, 0, stolen, 0, 0])
        os.pwrite(self.view, f"cpu  {times}\ncpu{self.core} {times}\n{btime}\n".encode(), 0)


def start(roles, seed, scale):
    """Stalls each role's hosts until the program ends. At any time, each level has its share of a role's hosts."""
    hosts, began = [host for role in roles for host in role], time.monotonic()
    for role in roles:
        draw = random.Random(f"{seed} {len(role)}")
        first = draw.random()
        for i, host in enumerate(draw.sample(role, len(role))):
            host.phase, host.draw = first + i / len(role), random.Random(draw.random())
    for work in (lambda: watch(hosts, began)), (lambda: stall(hosts, began, scale)):
        threading.Thread(target=work, daemon=True).start()


def watch(hosts, began):
    """Finds the hosts' processes, and keeps their views up to date."""
    btime = next(line for line in Path("/proc/stat").read_text().splitlines() if line.startswith("btime"))
    known = {}  # by process, its start and its session
    while True:
        known = {pid: known.get(pid) or (int(f[19]), int(f[3])) for pid in map(int, filter(str.isdigit, os.listdir("/proc"))) if pid in known or (f := stat(pid))}
        for host in hosts:
            host.pids = sorted((pid for pid, (_, session) in known.items() if session == host.session), key=known.get)
        for _ in range(10):
            for host in hosts:
                if host.view:
                    host.show(time.monotonic() - began, btime)
            time.sleep(0.1)


def stall(hosts, began, scale):
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    due = [(0, i, False) for i in range(len(hosts))]
    while True:
        at, i, stops = heapq.heappop(due)
        host = hosts[i]
        time.sleep(max(began + at - time.monotonic(), 0))
        if stops:
            host.stop()
            wait = host.draw.uniform(*STALL)
            host.stolen += wait
        else:
            host.resume()
            lost = min(host.lost_share(at) * scale, 0.9)
            wait = host.draw.expovariate(lost / (1 - lost) / (sum(STALL) / 2))
        heapq.heappush(due, (at + wait, i, not stops))
