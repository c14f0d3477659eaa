// The manager draws the page. This keeps it current, and says when it is not.
"use strict";

const periodMS = 2000;
// A fetch is reported as late after lateMS, and is replaced by another after timeoutMS.
const lateMS = 3000;
const timeoutMS = 12000;
const all = (selector) => [...document.querySelectorAll(selector)];
let latest = 0;
let timer;
let received = new Date();

// warn says why the page is out of date, or with no reason that it is current.
function warn(reason) {
  const stale = document.getElementById("stale");
  stale.hidden = !reason;
  stale.textContent = reason ? `This page has not been updated since ${received.toISOString().slice(11, 19)} UTC: ${reason}` : "";
  // Nothing is known of the cluster now, so the last figures must not pass for good news.
  // The first is the version that served, which is still worth knowing.
  if (reason) all("header dd").slice(1).forEach((figure) => Object.assign(figure, { textContent: "unknown", className: "quiet" }));
}

async function fetchPage() {
  const noAnswer = "the cluster is not answering.";
  const late = setTimeout(() => document.getElementById("stale").hidden && warn(noAnswer), lateMS);
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(timeoutMS) });
    const text = await response.text();
    return response.ok ? { html: text } : { problem: text || `the answer had status ${response.status}.` };
  } catch (error) {
    return { problem: error.name === "TimeoutError" ? noAnswer : "`placewell dashboard` has stopped." };
  } finally {
    clearTimeout(late);
  }
}

async function refresh(asked) {
  clearTimeout(timer);
  const turn = ++latest;
  if (asked || !document.hidden) {
    const { html, problem } = await fetchPage();
    if (turn !== latest) return;
    if (!problem) {
      received = new Date();
      show(html, asked);
    }
    warn(problem);
  }
  timer = setTimeout(refresh, periodMS);
}

// replace keeps a part's scrolling and the keyboard's place. A link is known by its target, since rows
// come and go. Only one that was just followed, and so has another target, is known by its position.
function replace(old, next, asked) {
  const within = (part, selector) => [...part.querySelectorAll(selector)];
  const focused = document.activeElement;
  const alike = (part) => within(part, "a, .scroll").filter((e) => e.getAttribute("href") === focused.getAttribute("href"));
  const scrolled = within(old, ".scroll").map((box) => [box.scrollLeft, box.scrollTop]);
  const moved = asked ? within(next, "a")[within(old, "a").indexOf(focused)] : undefined;
  const heir = old.contains(focused) && (alike(next)[alike(old).indexOf(focused)] ?? moved ?? Object.assign(next, { tabIndex: -1 }));
  old.replaceWith(next);
  within(next, ".scroll").forEach((box, i) => scrolled[i] && box.scrollTo(...scrolled[i]));
  if (heir) heir.focus({ preventScroll: true });
}

// show replaces each part of the page.
// Unless the reader asked for this page, a part that is in use stays, and is marked as held.
function show(html, asked) {
  const parts = [...new DOMParser().parseFromString(html, "text/html").querySelector("main").children];
  const selection = getSelection();
  all("main > *").forEach((old, i) => {
    const selected = !selection.isCollapsed && selection.containsNode(old, true);
    if (asked || !(selected || old.querySelector("a:active"))) replace(old, parts[i], asked);
    else old.classList.toggle("held", selected);
  });
  document.getElementById("paused").hidden = all(".held").length === 0;
}

addEventListener("click", async (event) => {
  const link = event.target.closest("a");
  if (link && !event.ctrlKey && !event.metaKey && !event.shiftKey) {
    event.preventDefault();
    history.pushState(null, "", link.getAttribute("href"));
    await refresh(true);
    document.getElementById(location.hash.slice(1))?.scrollIntoView();
  }
});
addEventListener("popstate", () => refresh(true));
addEventListener("visibilitychange", () => refresh(false));
timer = setTimeout(refresh, periodMS);
