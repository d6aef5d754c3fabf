// Keeps the thread up to date in place. Without this script a frame does the
// same by reloading, and only loses the reader's place and the announcements.
// It needs guard.js.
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

async function follow() {
  let version = "";
  do {
    const text = await fetchOurs("thread?after=" + version);
    if (text === null || hasStopped) return;
    const { body } = new DOMParser().parseFromString(text, "text/html");
    patch(live, body);
    version = body.dataset.version;
  } while (version); // the page that says "not open here" has none
}

// The thread's own buttons take the draft along, as the page's others do.
live.addEventListener("formdata", (event) => event.formData.set("text", compose.text.value));

compose.text.addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) compose.requestSubmit();
});

follow();
