// Refuses a file that is too large as soon as it is chosen. With no script, the desk does once it has been sent.
"use strict";

document.addEventListener("change", ({ target }) => {
  if (!(target instanceof HTMLInputElement) || target.id !== "attachment") return;
  const fits = (target.files?.[0]?.size ?? 0) <= Number(target.dataset.largest);
  target.setCustomValidity(fits ? "" : (target.dataset.refusal ?? ""));
  target.reportValidity();
});
