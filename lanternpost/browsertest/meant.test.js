// Nothing goes out that a source did not mean to send, and nothing that it chose is dropped, in the program's page and the web's.
import assert from "node:assert/strict";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { patience, timeout } from "./stage.js";
import { WebStage, until } from "./web.js";

const button = (page, name) => page.getByRole("button", { name, exact: true });
const press = (page, name) => button(page, name).click();
const see = (page, text) => page.getByText(text).first().waitFor();
const file = (name, text) => ({ name, mimeType: "application/octet-stream", buffer: Buffer.from(text) });

async function noteCodename(page) {
  await press(page, "Begin a conversation");
  await see(page, "This is your codename");
  const codename = (await page.locator(".words li").allInnerTexts()).join(" ");
  await page.getByRole("link", { name: "I have noted it" }).click();
  await see(page, "Type your codename");
  return codename;
}

async function typeCodename(page, codename) {
  await page.locator("#codename").fill(codename);
  await press(page, "Continue");
  await see(page, "What would you like them to know?");
}

async function begin(page) {
  const codename = await noteCodename(page);
  await typeCodename(page, codename);
  return codename;
}

async function write(page, text) {
  await page.locator("#text").fill(text);
  await press(page, "Send");
}

async function comeBack(page, codename) {
  await press(page, "I already have a codename");
  await page.locator("#codename").fill(codename);
  await press(page, "Bring it back");
}

// doubleClick gives its second click, in the same place, once the next screen is there. A slow browser could otherwise pass by luck.
async function doubleClick(page, name, next) {
  await button(page, name).click({ trial: true });
  const { x, y, width, height } = await button(page, name).boundingBox();
  await page.mouse.click(x + width / 2, y + height / 2);
  await see(page, next);
  await button(page, name).hover();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
}

async function choicesSurvive(stage, javaScriptEnabled) {
  const page = await stage.page({ javaScriptEnabled });
  await stage.source(`ticks-${javaScriptEnabled}`, page, stage.address);
  const boxes = [page.locator("[name=constant]"), page.locator("[name=no-history]")];
  for (const box of boxes) {
    await page.locator("#main details", { has: box }).locator("summary").click();
    await box.check();
  }
  for (const name of ["Français", "J’ai déjà un nom de code", "English", "Begin a new one instead"]) {
    await Promise.all([page.waitForEvent("load"), press(page, name)]);
    for (const box of boxes) assert(await box.isChecked(), `a tick is cleared by ${name}`);
  }
  if (!javaScriptEnabled) return;
  await boxes[0].uncheck();
  const codename = await begin(page);
  await write(page, "For the newsroom alone.");
  await see(page, "Saved by the newsroom");

  const elsewhere = await stage.page();
  await stage.source("elsewhere", elsewhere, "--proxy=none", stage.address);
  await comeBack(elsewhere, codename);
  await see(elsewhere, "What would you like them to know?");

  // The first is now on a small phone, in French, and its session has ended.
  await page.setViewportSize({ width: 360, height: 560 });
  await press(page, "Français");
  await page.locator("#connection.bad").waitFor();
  await page.locator("#text").fill("Trop tard.");
  await page.locator("#compose .primary").click();
  await page.getByRole("alert").waitFor();
  const reconnect = page.locator("#connection button");
  await reconnect.click({ trial: true });
  assert((await reconnect.boundingBox()).height >= 44, "the button is too small for a finger");
  assert((await page.locator("#scroll").boundingBox()).height >= 140, "the thread cannot be read");
  await stage.audit(page, "ended-on-a-phone");
  assert((await page.locator(".talk").boundingBox()).height < page.viewportSize().height, "in a wide window, Send is out of sight");
}

async function onePressApprovesOneThing(stage) {
  const page = await stage.page({ viewport: { width: 1280, height: 1400 } });
  await stage.source("presses", page, stage.address);
  const codename = await begin(page);
  const pdf = (author) => `%PDF-1.4 /Author(${author})`;
  await page.locator("#file").setInputFiles([file("Notes from J.Smith payroll", pdf("Ada")), file("backup.tar.gz", pdf("Bo")), file("c.pdf", pdf("Cy"))]);
  await press(page, "Send");
  await press(page, "Decide on each file");
  assert.equal(await page.locator("#name").inputValue(), "document-1");
  await page.locator("#name").fill("my own name");
  await press(page, "Español");
  await press(page, "English");
  await see(page, "Document 1 of 3");
  await page.locator("#name").press("Enter");
  await see(page, "Document 2 of 3");
  await doubleClick(page, "Send it as it is", "Document 3 of 3");
  await sleep(1000);
  await see(page, "Document 3 of 3");
  // With no script to count clicks, or when a finger taps twice, the buttons are not there to be hit at first.
  const unready = (element) => {
    element.replaceWith(element); // which shows it afresh
    return getComputedStyle(element).pointerEvents;
  };
  assert.equal(await button(page, "Send it as it is").evaluate(unready), "none");
  await press(page, "Do not send it");
  await page.locator(".document").first().waitFor();
  assert.deepEqual(await page.locator(".document strong").allInnerTexts(), ["my own name", "document-2.tar.gz"]);

  await write(page, `1. ${codename}`);
  await see(page, "words of your codename");
  await write(page, "The recall is post\u200b\u200cponed.");
  await see(page, "invisible characters");
  await stage.audit(page, "marks");
  await press(page, "Send it without them");
  const id = await stage.editor.find("The recall is postponed.");
  await until("all three", async () => (await stage.editor.entries(id)).length === 3);

  // A second tab is left with a draft, while the first erases and begins again.
  const second = await page.context().newPage();
  await second.goto(page.url());
  await second.locator("#text").fill("As I said under my first codename.");
  await press(page, "Erase from this computer");
  await begin(page);
  await press(second, "Send");
  await see(second, "no longer here");
  await see(second, "What would you like them to know?");
  assert.equal(await second.locator("#text").inputValue(), "");
}

async function backIsAStepBack(stage) {
  const site = await stage.publish("host");
  const context = await stage.browser.newContext();
  context.setDefaultTimeout(patience);
  const page = await context.newPage();
  page.on("pageerror", (error) => stage.complaints.push(error.message));
  await page.goto(site.link);
  await page.locator("#main summary").last().click();
  await page.locator("[name=no-history]").check();
  await noteCodename(page);
  await page.reload();
  await see(page, "Begin a conversation");
  assert(await page.locator("[name=no-history]").isChecked(), "a tick is cleared by a reload");
  await press(page, "Français");
  await press(page, "English");
  const codename = await noteCodename(page);
  await page.goBack();
  await see(page, "This is your codename");
  await page.goBack();
  await see(page, "Begin a conversation");
  assert(await page.locator("[name=no-history]").isChecked());
  assert.equal(await noteCodename(page), codename);
  await page.locator("#codename").fill(codename);
  await press(page, "Español");
  await press(page, "English");
  await see(page, "Type your codename");
  assert.equal(await page.locator("#codename").inputValue(), codename);
  await typeCodename(page, codename);
  await see(page, "Your codename brings back no history");

  await page.locator("#text").fill("half a thought");
  await page.locator("#file").setInputFiles(file("chosen.txt", "chosen"));
  await press(page, "Void my codename…");
  await see(page, "Void your codename?");
  await page.goBack();
  await see(page, "What would you like them to know?");
  assert.equal(await page.locator("#text").inputValue(), "half a thought");
  await see(page, "chosen.txt");
  await press(page, "Leave these out");

  // Cancelling one document keeps the draft, and the next file that was chosen.
  await page.locator("#file").setInputFiles(file("large.bin", "x".repeat(3e6)));
  await press(page, "Take that risk");
  await press(page, "Send it as it is");
  await page.locator("#file").setInputFiles(file("next.txt", "next"));
  await press(page, "Cancel document-1");
  await see(page, "next.txt");
  await press(page, "Do not send it");
  await see(page, "Cancelled");
  assert.equal(await page.locator("#text").inputValue(), "half a thought");
  assert.equal(await page.locator(".message").count(), 1);

  await press(page, "Français");
  await page.locator("html[lang=fr] #text").waitFor();
  const second = await context.newPage();
  await second.goto(site.link);
  await see(second, "writing or checking there waits");
  await press(second, "Use it here");
  await page.locator("html[lang=fr] #other-tab").waitFor();
}

// Documents of this size are still on their way when something is done about them.
async function devicesAgreeOnDocuments(stage) {
  const first = await stage.page();
  await stage.source("first", first, stage.address);
  const codename = await begin(first);
  await write(first, "Three documents follow.");
  const id = await stage.editor.find("Three documents follow.");
  const documents = async () => (await stage.editor.entries(id)).filter((entry) => entry.kind === "document");
  const send = async (page, size, number) => {
    await page.locator("#file").setInputFiles(file("large.bin", "x".repeat(size)));
    await press(page, "Send");
    await press(page, "Send it as it is");
    return until("the document to begin", async () => (await documents())[number]);
  };
  await send(first, 2e7, 0);
  await press(first, "Cancel document-1");
  await see(first, "Cancelled");
  const { position } = await send(first, 21e6, 1);
  await stage.editor.deleteDocument(id, position);
  await see(first, "Not taken");

  const second = await stage.page();
  await stage.source("second", second, "--proxy=none", stage.address);
  await send(first, 5e6, 2);
  await comeBack(second, codename);
  await see(second, "Did not arrive whole");
  await press(second, "Take that risk");
  await see(second, "Go back to the safer speed");
  await send(second, 5e6, 3);
  const statesOn = async (page) => {
    await see(page, "Received in full");
    await see(page, "Connected to the newsroom");
    const states = await page.locator(".message:has(.document) .state").allInnerTexts();
    return states.map((state) => state.split(/:| by/)[0]);
  };
  assert.deepEqual(await statesOn(second), ["Cancelled", "Not taken", "Received in full"]);
  await press(first, "Reconnect");
  assert.deepEqual(await statesOn(first), ["Cancelled", "Not taken", "Received in full"]);
  await write(first, "That is all.");
  await stage.editor.find("That is all.");
  assert.equal((await documents()).length, 4, "a document has gone again unasked");

  await first.locator("#file").setInputFiles(file("chosen.txt", "chosen"));
  await press(first, "Lock");
  await first.locator("#codename").fill(codename);
  await press(first, "Open the conversation");
  await see(first, "Choose it again");
}

async function aDeviceIsToldWhatOthersDid(stage) {
  const first = await stage.page();
  await stage.source("told-first", first, stage.address);
  const codename = await begin(first);
  await write(first, "Two devices follow.");
  const id = await stage.editor.find("Two devices follow.");
  const send = async (page, content) => {
    await page.locator("#file").setInputFiles(file("notes.bin", content));
    await press(page, "Send");
    await press(page, "Send it as it is");
  };
  await send(first, "x".repeat(2e7));
  const { position } = await until("the document to begin", async () => (await stage.editor.entries(id)).find((entry) => entry.kind === "document"));
  await stage.editor.deleteDocument(id, position);
  await see(first, "Not taken");

  const second = await stage.page();
  await stage.source("told-second", second, "--proxy=none", stage.address);
  await comeBack(second, codename);
  await send(second, "something else");
  await see(second, "Received in full");
  assert(await second.getByText("Not everything has arrived").isVisible(), "an unrelated document passes for the one that was deleted");
  await press(second, "Cancel A document");
  await second.locator("#connection.ok").waitFor();

  await press(second, "Bring back no history…");
  await press(second, "Bring back no history");
  await see(second, "Your codename brings back no history");
  await stage.editor.reply(id, "For the second alone.");
  await until("the reply to be saved", async () => (await stage.editor.entries(id)).at(-1).delivery === "saved");
  await press(first, "Reconnect");
  await see(first, "Your codename has been used on another device");
  await first.locator("#connection.ok").waitFor();
  assert.equal(await first.getByText("For the second alone.").count(), 0);
}

async function discardedWordsAreCalledSo(stage) {
  const context = await stage.browser.newContext();
  context.setDefaultTimeout(patience);
  const page = await context.newPage();
  await page.goto((await stage.publish("reloaded")).link);
  const codename = await noteCodename(page);
  await page.reload();
  await comeBack(page, codename);
  await see(page, "Connect through this browser?");
  await press(page, "Continue");
  await see(page, "they were discarded");
}

// It pauses the desk, so it runs alone.
async function aChoiceThatIsGivenUpIsShownAsPending(stage) {
  const page = await stage.page();
  await stage.source("pending", page, stage.address);
  await begin(page);
  const desk = stage.children.find((child) => child.spawnfile.endsWith("lanternpost-desk"));
  desk.kill("SIGSTOP");
  try {
    await press(page, "Bring back no history…");
    await press(page, "Bring back no history");
    await press(page, "Stop trying");
    await page.locator("#connection").waitFor();
    assert(await page.getByText("It may still take effect").isVisible(), "nothing says that the choice is unconfirmed");
    await page.reload();
    await see(page, "Your codename still brings back the history");
  } finally {
    desk.kill("SIGCONT");
  }
  await page.locator("#connection.ok").waitFor();
  await page.reload();
  await see(page, "Your codename brings back no history");
}

test("what a source means", { timeout, concurrency: 2 }, async (t) => {
  const stage = new WebStage();
  t.after(() => stage.close());
  await stage.open(["--relays=2", "--mix-delay=20ms"]);
  await stage.launch();
  await Promise.all([
    t.test("Back is a step back, and unsent work is kept", () => backIsAStepBack(stage)),
    t.test("two devices say the same of each document, and send it once", () => devicesAgreeOnDocuments(stage)),
    t.test("one press approves one thing, in one conversation", () => onePressApprovesOneThing(stage)),
    t.test("a choice of safety survives every screen and language", () => choicesSurvive(stage, true)),
    t.test("it does with no JavaScript too", () => choicesSurvive(stage, false)),
    t.test("a device is told what the others did", () => aDeviceIsToldWhatOthersDid(stage)),
    t.test("words that a reload discarded are called so", () => discardedWordsAreCalledSo(stage)),
  ]);
  await t.test("a choice that is given up is shown as pending", () => aChoiceThatIsGivenUpIsShownAsPending(stage));
  assert.deepEqual(stage.complaints, []);
});
