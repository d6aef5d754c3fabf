// Once Lanternpost has stopped, any other user of this computer can take its port.
// So this tab believes an answer, and sends what was typed, only if the other end
// shows the proof that came with the page. The tab never sends the proof anywhere.
"use strict";

const { proof, stopped: stoppedWords } = document.currentScript.dataset;
const proofHeader = "Lanternpost-Proof";
let hasStopped = false;

// stopped takes the conversation off the page, and lets nothing more leave it.
function stopped() {
  if (hasStopped) return;
  hasStopped = true;
  const notice = document.createElement("p");
  notice.className = "connection bad";
  notice.setAttribute("role", "alert");
  notice.textContent = stoppedWords;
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

// If a chosen file has been moved or changed, a browser puts its own error in the page's place, and the message is lost.
let filesAreChecked = false;

/** @param {SubmitEvent} event */
async function checkFilesFirst(event) {
  const { target: form, submitter } = event;
  const files = chosenFiles(); // in live.js
  if (filesAreChecked || event.defaultPrevented || form.id !== "compose" || submitter?.formEnctype || !files.length) return;
  event.preventDefault();
  const reads = await Promise.allSettled(files.map((file) => (file.size ? file.slice(0, 1) : file).arrayBuffer()));
  const changed = files.find((_, i) => reads[i].status === "rejected");
  const complain = document.getElementById("changed");
  complain.value = changed?.name ?? "";
  filesAreChecked = true;
  form.requestSubmit(changed ? complain : submitter);
  filesAreChecked = false;
}
document.addEventListener("submit", checkFilesFirst);

// fetchOurs resolves to the text of an answer from Lanternpost, or to null if that has stopped.
async function fetchOurs(address) {
  for (let failures = 0; failures < 3 && !hasStopped; failures++) {
    try {
      const answer = await fetch(address);
      if (answer.headers.get(proofHeader) !== proof) break;
      const text = await answer.text();
      return hasStopped ? null : text;
    } catch {
      // A laptop that wakes up drops a request or two.
      await new Promise((resolve) => setTimeout(resolve, 1000));
    }
  }
  stopped();
  return null;
}

document.addEventListener("DOMContentLoaded", async () => {
  followThread((version) => fetchOurs("thread?after=" + version)); // in live.js

  // A screen that waits for news, as the one for connecting does, says what it is showing.
  const waiting = document.querySelector("[data-wait]");
  if (!waiting) return;
  const news = await fetchOurs("wait?script&shown=" + encodeURIComponent(waiting.dataset.wait));
  // A form that is on its way brings the next screen itself. To ask for that too would use up its notice.
  if (news !== null && (!lastSubmit || lastSubmit.defaultPrevented)) location.replace("./"); // lastSubmit is in live.js
});
