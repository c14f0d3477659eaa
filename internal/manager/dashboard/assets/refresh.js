// The manager draws the page. This keeps it current, and says when it is not.
"use strict";

const period = 2000;
let latest = 0;
let timer;

async function refresh(asked) {
  clearTimeout(timer);
  const turn = ++latest;
  let text, ok;
  if (asked || !document.hidden) {
    try {
      const response = await fetch(location.href);
      [text, ok] = [await response.text(), response.ok];
    } catch {
      text = "`placewell dashboard` has stopped.";
    }
    if (turn !== latest) return;
    const stale = document.getElementById("stale");
    stale.hidden = ok;
    stale.textContent = ok ? "" : "This page is out of date: " + text;
    // The page holds still while it is being clicked on or copied from.
    const inUse = !getSelection().isCollapsed || document.querySelector("main a:active");
    if (ok && (asked || !inUse)) show(text);
  }
  timer = setTimeout(refresh, period);
}

// show replaces the page, but keeps its scrolling and the keyboard's place.
function show(html) {
  const all = (selector) => [...document.querySelectorAll(selector)];
  const scrolled = all(".scroll").map((box) => [box.scrollLeft, box.scrollTop]);
  const focused = all("main a").indexOf(document.activeElement);
  document.querySelector("main").replaceWith(new DOMParser().parseFromString(html, "text/html").querySelector("main"));
  all(".scroll").forEach((box, i) => scrolled[i] && box.scrollTo(...scrolled[i]));
  all("main a")[focused]?.focus({ preventScroll: true });
}

addEventListener("click", (event) => {
  const link = event.target.closest("a");
  if (link && !event.ctrlKey && !event.metaKey && !event.shiftKey) {
    event.preventDefault();
    history.pushState(null, "", link.getAttribute("href"));
    refresh(true);
  }
});
addEventListener("popstate", () => refresh(true));
addEventListener("visibilitychange", () => refresh(false));
timer = setTimeout(refresh, period);
