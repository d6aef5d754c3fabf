// Keeps the thread up to date in place. Without this script a frame does the
// same by reloading, and only loses the reader's place and the announcements.
"use strict";

const live = document.getElementById("live");
const spoken = document.getElementById("spoken");
const compose = document.getElementById("compose");

// patch makes parent's children like fresh's, and leaves alone those that already are.
function patch(parent, fresh) {
  const wanted = [...fresh.children];
  wanted.forEach((child, i) => {
    const old = parent.children[i];
    if (old?.id === child.id && ["scroll", "items"].includes(old.id)) return patch(old, child);
    if (old?.isEqualNode(child)) return;
    if (child.dataset.spoken && child.dataset.spoken !== old?.dataset.spoken) announce(child.dataset.spoken);
    old ? old.replaceWith(child) : parent.append(child);
  });
  while (parent.children.length > wanted.length) parent.lastElementChild.remove();
}

function announce(text) {
  const line = spoken.appendChild(document.createElement("p"));
  line.textContent = text;
  setTimeout(() => line.remove(), 5000);
}

function stopped() {
  const notice = document.createElement("p");
  notice.className = "connection bad";
  notice.setAttribute("role", "alert");
  notice.textContent = "Lanternpost has stopped. Start it again, and open the new address that it shows. " +
    "What you sent will carry on from where it was. Copy anything that you have typed below.";
  live.replaceChildren(notice);
  for (const button of document.querySelectorAll("button")) button.disabled = true;
}

async function follow() {
  for (let version = "", failures = 0; failures < 3; ) {
    try {
      const answer = await fetch("thread?after=" + version);
      if (!answer.ok) break;
      const { body } = new DOMParser().parseFromString(await answer.text(), "text/html");
      patch(live, body);
      [version, failures] = [body.dataset.version, 0];
      if (!version) return;
    } catch {
      failures++; // a laptop that wakes up drops a request or two
      await new Promise((resolve) => setTimeout(resolve, 1000));
    }
  }
  stopped();
}

// The thread's own buttons take the draft along, as the page's others do.
live.addEventListener("formdata", (event) => event.formData.set("text", compose.text.value));

compose.text.addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) compose.requestSubmit();
});

follow();
