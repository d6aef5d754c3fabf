// A source and an editor use the real programs, in Chromium, through a network
// that loses a third of its packets each way. Every page on the way is audited.
import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { existsSync, readFileSync, readdirSync } from "node:fs";
import path from "node:path";
import test from "node:test";
import { Stage, stop, timeout, totp } from "./stage.js";

const press = (page, name) => page.getByRole("button", { name, exact: true }).click();
const follow = (page, name) => page.getByRole("link", { name }).first().click();
const see = (page, text) => page.getByText(text).first().waitFor();
const message = (page, text) => page.locator(".message", { hasText: text });

async function write(page, text) {
  await page.getByLabel(/Your message|Reply to the source/).fill(text);
  await press(page, "Send");
}

const tip = "The river readings in the March report were changed after the lab signed them. <b>I have</b> both versions.";
const reply = "Thank you for writing. Can you send the original? <script>alert(1)</script>";
// It must still be on its way some seconds after the page first shows a speed, by when 1.6 MB may have arrived.
const pdf = Buffer.concat([Buffer.from("%PDF-1.4\n<</Author (Dana Example) /Company (Example Water)>>\n"), randomBytes(12_000_000)]);
const pdfHash = createHash("sha256").update(pdf).digest("hex");

// The hash is behind "Details", which a frame with no script closes whenever it has news.
async function seeReceipt(page) {
  const details = message(page, "Received in full").locator("details");
  await details.getByText(pdfHash).waitFor({ state: "attached" });
  do await details.getByText("Details").click();
  while (!(await details.getByText(pdfHash).isVisible()));
}

// At the default pace the document takes some 140 s, which is nearly all that a hang is given. So each step is timed, and the whole has a limit of its own.
async function seeItKeepMoving(page) {
  const began = Date.now();
  let furthest = -1;
  let movedAt = began;
  while (!(await message(page, "Received in full").count())) {
    const percent = await page.getByRole("progressbar").evaluateAll((bars) => bars[0]?.value ?? -1);
    if (percent > furthest) {
      furthest = percent;
      movedAt = Date.now();
    }
    assert(Date.now() - movedAt < 60_000, `the upload stands still at ${furthest}%`);
    assert(Date.now() - began < 200_000, `the upload is far behind its 5 MB a minute, at ${furthest}%`);
    await new Promise((resolve) => setTimeout(resolve, 500));
  }
}

test("a tip, from the first word to the last", { timeout }, async (t) => {
  const stage = new Stage();
  t.after(() => stage.close());
  await stage.open();
  const source = await stage.page();
  const editor = await stage.page();
  let program, codename;

  // Each scene needs those before it, so the first failure ends the play.
  let going = true;
  const scene = (name, play) =>
    t.test(name, { skip: !going }, async () => {
      going = false;
      await play();
      going = true;
    });

  await scene("an editor joins, and signs in", async () => {
    const passphrase = "a long passphrase for a test";
    await editor.goto(stage.run("lanternpost-desk", "invite", "desk.toml", "robin", "--admin"));
    await stage.audit(editor, "desk-join");
    const secret = await editor.locator("#secret").innerText();
    await editor.locator("#passphrase").fill(passphrase);
    await editor.locator("#code").fill(totp(secret));
    await press(editor, "Set up my account");
    await press(editor, "Sign out");

    await editor.getByLabel("Name").fill("robin");
    await stage.audit(editor, "desk-login");
    await editor.getByLabel("Passphrase").fill(passphrase);
    await editor.locator("#code").fill(totp(secret, 1)); // a code works once
    await press(editor, "Sign in");
    await editor.getByRole("search").waitFor();
    await stage.audit(editor, "desk-inbox-empty");
  });

  await scene("a source begins, and mistakes lose nothing typed", async () => {
    program = await stage.source("laptop", source);
    await stage.audit(source, "address");
    const address = source.getByLabel("The newsroom's address");
    await address.fill(stage.address.slice(0, -1));
    await press(source, "Continue");
    await source.getByRole("alert").waitFor();
    assert.equal(await address.inputValue(), stage.address.slice(0, -1));
    await stage.audit(source, "address-mistake");
    await address.fill(stage.address);
    await press(source, "Continue");
    await see(source, "Begin a conversation");
    await stage.audit(source, "welcome");
    await press(source, "Begin a conversation");

    await see(source, "This is your codename");
    const words = await source.locator(".words li").allInnerTexts();
    codename = words.join(" ");
    await stage.audit(source, "codename");
    await follow(source, "I have noted it");
    const wrong = words.with(2, words[2] === "zebra" ? "zero" : "zebra").join(" ");
    await source.getByLabel("Your codename").fill(wrong);
    await press(source, "Continue");
    await see(source, "Word 3 is not the one");
    assert.equal(await source.getByLabel("Your codename").inputValue(), wrong);
    await stage.audit(source, "check-mistake");
    await source.getByLabel("Your codename").fill(codename);
    await press(source, "Continue");
    await see(source, "What would you like them to know?");
    await stage.audit(source, "conversation-empty");
  });

  await scene("they chat, live, with receipts", async () => {
    await write(source, tip);
    await message(source, tip).getByText("Saved by the newsroom").waitFor();
    await see(editor, "The river readings");
    await stage.audit(editor, "desk-inbox");
    await follow(editor, "The river readings");
    await message(editor, tip).waitFor();

    await source.getByLabel("Your message").fill("half a thought");
    await write(editor, reply);
    await message(source, reply).waitFor();
    await message(editor, reply).getByText(/saved by the source/i).waitFor();
    assert.equal(await source.getByLabel("Your message").inputValue(), "half a thought");
  });

  await scene("a note cannot become a reply, with or without JavaScript", async () => {
    const note = editor.getByLabel("Note for editors");
    await note.fill("Private: is this Dana?");
    await editor.getByLabel("Labels").fill("water");
    await press(editor, "Add");
    await editor.getByRole("button", { name: "Remove the label water" }).waitFor();
    await editor.reload();
    assert.equal(await note.inputValue(), "Private: is this Dana?");
    assert.equal(await editor.getByLabel("Reply to the source").inputValue(), "");
    await note.press("Control+Enter");
    await message(editor, "is this Dana?").getByText("Note by robin, not sent").waitFor();

    const plain = await stage.page({ javaScriptEnabled: false, storageState: await editor.context().storageState() });
    await plain.goto(editor.url());
    await plain.getByLabel("Note for editors").fill("Private: " + "long ".repeat(9000));
    await press(plain, "Add note");
    await plain.getByLabel("Your note for editors").fill("Private: ask legal first.");
    await press(plain, "Try again");
    await message(plain, "ask legal first").getByText("Note by robin, not sent").waitFor();
    await plain.close();

    // Replies arrive in order, so a note that had gone out would be there before this.
    await write(editor, "Take all the time you need.");
    await message(source, "Take all the time you need.").waitFor();
    assert.equal(await message(source, "Private:").count(), 0);
  });

  await scene("a relay crashes in mid-conversation", async () => {
    await write(editor, "Are you safe to keep talking?");
    stage.crash("relay-2-0");
    await write(source, "I am at home, on my own laptop.");
    await message(source, "Are you safe").waitFor();
    await message(editor, "I am at home").waitFor();
  });

  await scene("an upload survives the killing of the source", async () => {
    await source.getByLabel("Add documents").setInputFiles({ name: "readings-dana.pdf", mimeType: "application/pdf", buffer: pdf });
    await write(source, "Here is the original.");
    await see(source, "Dana Example");
    await see(source, "text under black boxes");
    await stage.audit(source, "review");
    await source.getByLabel("The name that the newsroom will see").fill("readings.pdf");
    await press(source, "Send it as it is");
    await see(source, /a second · about .* left/);
    await stop(program, "SIGKILL");
    const impostor = await stage.impostor(source);
    await see(source, "Lanternpost has stopped");
    assert.deepEqual(impostor.leave(), [], "whoever took the port read the tab");
    await stage.audit(source, "stopped");
    await see(editor, /Arriving:|Verified/);
    assert.match(await editor.locator(".document").innerText(), /Arriving:/, "the upload was over before the source was killed");
    await write(editor, "It has stopped part-way. Take your time.");

    const folder = path.join(stage.dir, "laptop");
    for (const file of readdirSync(folder, { recursive: true, withFileTypes: true }).filter((f) => f.isFile())) {
      const bytes = readFileSync(path.join(file.parentPath, file.name));
      for (const secret of ["river readings", "Dana Example", "readings.pdf", stage.address]) assert(!bytes.includes(secret), `${file.name} shows ${secret}`);
    }

    program = await stage.source("laptop", source);
    await source.getByLabel("Your codename").fill(codename.split(" ").reverse().join(" "));
    await press(source, "Open the conversation");
    await see(source, "This is not the codename");
    await stage.audit(source, "unlock-mistake");
    await source.getByLabel("Your codename").fill(codename);
    await press(source, "Open the conversation");
    assert.notEqual(await source.getByRole("progressbar").getAttribute("value"), "0", "it should resume, not restart");
    await stage.audit(source, "conversation-uploading");
    await message(source, "Take your time").waitFor();
    await seeItKeepMoving(source);
    await seeReceipt(source);
    await stage.audit(source, "conversation");

    const [download] = await Promise.all([editor.waitForEvent("download"), follow(editor, "Download")]);
    assert(readFileSync(await download.path()).equals(pdf), "the editor's copy differs");
    await stage.audit(editor, "desk-conversation");
  });

  await scene("the codename brings it back on another computer, with no JavaScript", async () => {
    const other = await stage.page({ javaScriptEnabled: false });
    await stage.source("library", other);
    await press(other, "I already have a codename");
    await other.getByLabel("The newsroom's address").fill(stage.address);
    await other.getByLabel("Your codename").fill(codename.toUpperCase());
    await press(other, "Bring it back");
    await press(other, "Connect directly");
    const thread = other.frameLocator("iframe");
    await message(thread, tip).waitFor();
    await message(thread, reply).waitFor();
    await seeReceipt(thread);

    await write(other, "I am at the library now.");
    await message(editor, "at the library").waitFor();
    await other.getByLabel("Your message").fill("still typing");
    await write(editor, "Welcome back.");
    await message(thread, "Welcome back.").waitFor();
    assert.equal(await other.getByLabel("Your message").inputValue(), "still typing");
    await stage.audit(other, "conversation-no-script", { script: false });
    assert.deepEqual(await Promise.all([tip, "Here is the original.", "Are you safe"].map((text) => message(editor, text).count())), [1, 1, 1]);

    await press(other, "Erase from this computer");
    await see(other, "erased from this computer");
    assert(!existsSync(path.join(stage.dir, "library")));
  });

  await scene("the first computer is told, and can take the conversation back", async () => {
    await see(source, "This session has ended");
    await write(source, "Typed too late.");
    await see(source, "Reconnect, then try again");
    await stage.audit(source, "conversation-ended");
    await press(source, "Reconnect");
    await message(source, "at the library").waitFor();
    await press(source, "Turn it on");
    await source.getByRole("button", { name: "Turn it off" }).waitFor();
    await press(source, "Send");
    await message(editor, "Typed too late.").waitFor();
  });

  await scene("whoever takes the port is sent nothing, and a tab with no script is told to close", async () => {
    await source.getByLabel("Your message").fill("My name is Dana.");
    await stop(program, "SIGKILL");
    const impostor = await stage.impostor(source, { patient: true });
    await Promise.race([impostor.asked, see(source, "Lanternpost has stopped")]);
    await source.getByLabel("Your message").press("Control+Enter");
    await see(source, "Lanternpost has stopped");
    assert.equal(await source.getByLabel("Your message").inputValue(), "My name is Dana.");
    assert.equal(await source.locator(".message").count(), 0);
    assert.deepEqual(impostor.leave(), []);

    const plain = await stage.page({ javaScriptEnabled: false });
    program = await stage.source("laptop", plain);
    await plain.getByLabel("Your codename").fill(codename);
    await press(plain, "Open the conversation");
    await message(plain.frameLocator("iframe"), tip).waitFor();
    await stop(program, "SIGINT");
    await see(plain.frameLocator("iframe"), "Lanternpost has stopped");
    await stage.audit(plain, "stopped-no-script", { script: false });
    program = await stage.source("laptop", source);
  });

  await scene("the remaining pages", async () => {
    await press(source, "Erase from this computer");
    await press(source, "I already have a codename");
    await stage.audit(source, "return");
    const conversation = editor.url();
    await press(editor, "Delete…");
    await see(editor, "Delete for good");
    await stage.audit(editor, "desk-delete");
    await press(editor, "Delete for good");
    await editor.goto(conversation);
    await stage.audit(editor, "desk-problem");
    for (const name of ["People", "Audit log"]) {
      await follow(editor, name);
      await editor.getByRole("heading", { name }).waitFor();
      await stage.audit(editor, "desk-" + name.split(" ")[0].toLowerCase());
    }

    await source.getByLabel("The newsroom's address").fill(stage.address);
    await source.getByLabel("Your codename").fill(codename);
    await press(source, "Bring it back");
    await see(source, "with no proxy");
    await stage.audit(source, "direct");
    await press(source, "Connect directly");
    await see(source, "The newsroom has no conversation under this codename");
    assert.equal(await source.getByLabel("Your codename").inputValue(), codename);

    // Nobody answers at this address, as if the newsroom had gone since it was found.
    await press(source, "Begin a new one instead");
    const nobody = stage.run("wick", "keygen", "--service", "nobody.key").match(/wick1\w+/)[0];
    await source.locator("form[action=begin] [name=address]").evaluate((field, address) => (field.value = address), nobody);
    // The page's wait for news is held, so that it keeps still for its audit.
    let audited;
    const held = new Promise((resolve) => (audited = resolve));
    await source.route("**/wait?*", (route) => held.then(() => route.continue()));
    await press(source, "Begin a conversation");
    await see(source, "This is your codename");
    const words = await source.locator(".words li").allInnerTexts();
    await follow(source, "I have noted it");
    await source.getByLabel("Your codename").fill(words.join(" "));
    await press(source, "Continue");
    await see(source, "Reaching the newsroom");
    await stage.audit(source, "connecting");
    audited();
    await see(source, "This network has no newsroom at that address");
    assert.equal(await source.getByRole("progressbar").count(), 0);
    await stage.audit(source, "connecting-trouble");
    await press(source, "Stop trying");
    await see(source, "Not connected yet");
    await stage.audit(source, "retry");
    assert(!existsSync(path.join(stage.dir, "laptop")), "an attempt that failed left something behind");
  });

  await t.test("every page was accessible, fitted its window, and kept to itself", () => assert.deepEqual(stage.complaints, []));
});
