// A folder goes in one step, from the program's page and from the web's, and opens with one command.
import assert from "node:assert/strict";
import { mkdirSync, readFileSync, truncateSync, writeFileSync } from "node:fs";
import path from "node:path";
import test from "node:test";
import { patience, timeout } from "./stage.js";
import { Browser } from "./visitor.js";
import { WebStage } from "./web.js";

const press = (page, name) => page.getByRole("button", { name, exact: true }).click();
const see = (page, text) => page.getByText(text).first().waitFor();
const content = (name) => `%PDF-1.4 /Author(Ada Quill) ${name}`;
const names = Array.from({ length: Number(process.env.FILES ?? 300) }, (_, i) => `leak/año ${i % 3}/<b>invoice ${i}.pdf`).sort();

async function begin(page) {
  await press(page, "Begin a conversation");
  await see(page, "This is your codename");
  const codename = (await page.locator(".words li").allInnerTexts()).join(" ");
  await page.getByRole("link", { name: "I have noted it" }).click();
  await page.locator("#codename").fill(codename);
  await press(page, "Continue");
  await page.locator("#folder").waitFor();
}

// opened has the editor open the bundle that came with a message, and returns a reader of its files.
async function opened(stage, message) {
  writeFileSync(stage.file(`${message}.age`), await stage.editor.download(await stage.editor.find(message)));
  stage.run("lanternpost-editor", "open", "--key", "documents.key", `${message}.age`, message);
  return (name) => readFileSync(stage.file(message, "files", name), "utf8");
}

async function review(stage, page, message) {
  await page.locator("#text").fill(message);
  await page.locator("#folder").setInputFiles(stage.file("leak"));
  await press(page, "Send");
  await see(page, `Ada Quill in ${names.length} files, such as ${names[0]}`);
  await see(page, "leak/.DS_Store");
  await see(page, "Sending will take about");
}

async function fromTheProgram(stage) {
  const page = await stage.page({ javaScriptEnabled: false });
  await stage.source("laptop", page, stage.address);
  await begin(page);
  await review(stage, page, "with their names");
  await page.getByLabel("Keep the names").check();
  await press(page, "Español");
  await press(page, "English");
  await press(page, "Send them as they are");
  await see(page.frameLocator("iframe"), "Received in full");
  const read = await opened(stage, "with their names");
  for (const name of names) assert.equal(read(name.replace("<b>", "_b_")), content(name));
}

async function fromTheWeb(stage, site) {
  const page = await (await stage.browser.newContext()).newPage();
  page.setDefaultTimeout(patience);
  await page.goto(site.link);
  await begin(page);
  await review(stage, page, "under neutral names");
  await stage.audit(page, "bundle");
  await press(page, "Send them as they are");
  await see(page, "Received in full");
  assert.deepEqual(await page.locator(".document strong").allInnerTexts(), [`${names.length}-files.bundle.tar`]);
  const read = await opened(stage, "under neutral names");
  for (const [i, name] of names.entries()) {
    const number = String(i + 1).padStart(String(names.length).length, "0");
    assert.equal(read(`folder-1/folder-${2 + Number(name.match(/\d/))}/document-${number}.pdf`), content(name));
  }
}

async function fromFirefox(stage, site) {
  const tab = await (await Browser.launch(stage, "firefox")).open(site.link);
  await tab.begin(() => {});
  writeFileSync(stage.file("vast.bin"), "");
  truncateSync(stage.file("vast.bin"), 15e9); // Firefox gives a site 10 GiB at most
  await (await tab.field("#file")).uploadFile(stage.file("vast.bin"));
  await tab.press("Send");
  await tab.see("this browser has no room");

  await tab.fill("#text", "two files");
  await (await tab.field("#file")).uploadFile(stage.file(names[0]), stage.file(names[1]));
  await tab.press("Send");
  await tab.press("Send them as they are");
  await tab.see("Received in full");
  assert.equal((await opened(stage, "two files"))("document-2.pdf"), content(names[1]));
}

test("bundles", { timeout }, async (t) => {
  const stage = new WebStage();
  t.after(() => stage.close());
  for (const name of [...names, "leak/.DS_Store"]) {
    mkdirSync(path.dirname(stage.file(name)), { recursive: true });
    writeFileSync(stage.file(name), content(name));
  }
  await stage.open(["--relays=2", "--mix-delay=20ms"]);
  await stage.launch();
  const site = await stage.publish("host");
  await t.test("from the program, with no JavaScript", () => fromTheProgram(stage));
  await t.test("from the web", () => fromTheWeb(stage, site));
  await t.test("from Firefox, which first refuses too much", () => fromFirefox(stage, site));
  assert.deepEqual(stage.complaints, []);
});
