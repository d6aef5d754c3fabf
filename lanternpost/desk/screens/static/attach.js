// Refuses a file that is too large as soon as it is chosen. With no script, the desk does once it has been sent.
"use strict";

document.addEventListener("change", ({ target }) => {
  if (!(target instanceof HTMLInputElement) || target.id !== "attachment") return;
  const fits = (target.files?.[0]?.size ?? 0) <= Number(target.dataset.largest);
  target.setCustomValidity(fits ? "" : (target.dataset.refusal ?? ""));
  target.reportValidity();
});

// The page stays until a desk has the whole file, which may take minutes.
document.addEventListener("submit", ({ submitter }) => {
  const going = document.querySelector("#going");
  if (going && submitter?.getAttribute("name") !== "discard") going.textContent = "It is on its way, and can no longer be held back…";
});
