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

// show replaces each part of the page, and keeps its scrolling and the keyboard's place.
// Unless the reader asked for this page, a part that is in use stays, and is marked as held.
function show(html, asked) {
  const scrolled = all(".scroll").map((box) => [box.scrollLeft, box.scrollTop]);
  const focused = all("main a").indexOf(document.activeElement);
  const parts = [...new DOMParser().parseFromString(html, "text/html").querySelector("main").children];
  const selection = getSelection();
  all("main > *").forEach((old, i) => {
    const selected = !selection.isCollapsed && selection.containsNode(old, true);
    if (asked || !(selected || old.querySelector("a:active"))) old.replaceWith(parts[i]);
    else old.classList.toggle("held", selected);
  });
  document.getElementById("paused").hidden = all(".held").length === 0;
  all(".scroll").forEach((box, i) => scrolled[i] && box.scrollTo(...scrolled[i]));
  all("main a")[focused]?.focus({ preventScroll: true });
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
