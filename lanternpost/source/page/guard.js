// Once Lanternpost has stopped, any other user of this computer can take its port.
// So this tab believes an answer, and sends what was typed, only if the other end
// shows the proof that came with the page. The tab never sends the proof anywhere.
"use strict";

const proof = document.currentScript.dataset.proof;
const proofHeader = "Lanternpost-Proof";
let hasStopped = false;

// stopped takes the conversation off the page, and lets nothing more leave it.
function stopped() {
  if (hasStopped) return;
  hasStopped = true;
  const notice = document.createElement("p");
  notice.className = "connection bad";
  notice.setAttribute("role", "alert");
  notice.textContent = "Lanternpost has stopped. What you sent will carry on when you start it again. " +
    "Copy anything that you have typed, and close this tab. Do not reload it: another program may answer.";
  document.getElementById("live")?.replaceChildren();
  (document.getElementById("live") ?? document.querySelector("main")).prepend(notice);
  for (const button of document.querySelectorAll("button")) button.disabled = true;
  for (const link of document.querySelectorAll("a")) link.removeAttribute("href");
}

// stillOurs blocks until it knows, so that the form or link that waits for it needs no replaying.
function stillOurs() {
  const request = new XMLHttpRequest();
  request.open("HEAD", "guard.js", false);
  try {
    request.send();
  } catch {
    return false;
  }
  return request.getResponseHeader(proofHeader) === proof;
}

function leaveOnlyForOurs(event) {
  if (!hasStopped && stillOurs()) return;
  event.preventDefault();
  stopped();
}

document.addEventListener("submit", leaveOnlyForOurs);
document.addEventListener("click", (event) => {
  if (event.target.closest("a")) leaveOnlyForOurs(event);
});

// fetchOurs resolves to the text of an answer from Lanternpost, or to null if that has stopped.
async function fetchOurs(address) {
  for (let failures = 0; failures < 3 && !hasStopped; failures++) {
    try {
      const answer = await fetch(address);
      if (answer.headers.get(proofHeader) !== proof) break;
      return await answer.text();
    } catch {
      // A laptop that wakes up drops a request or two.
      await new Promise((resolve) => setTimeout(resolve, 1000));
    }
  }
  stopped();
  return null;
}

// A page that waits for news, as the one for connecting does, names where to wait.
document.addEventListener("DOMContentLoaded", async () => {
  const waiting = document.querySelector("[data-wait]");
  if (waiting && (await fetchOurs(waiting.dataset.wait)) !== null) location.replace("./");
});
