// An editor goes on typing while the desk is slow to answer. Every key must end in the box that it was meant for.
import assert from "node:assert/strict";
import test from "node:test";
import { Stage, timeout, totp } from "./stage.js";
import { until } from "./web.js";

test("typing during a slow send", { timeout }, async (t) => {
  const stage = new Stage();
  t.after(() => stage.close());
  await stage.open({ loss: "0" });
  const source = await stage.start("lanternpost", ["--dir=laptop", "chat", "--network=net/network.toml"], /address/i);
  source.stdin.write(`${stage.address}\n\n`);
  const [, codename] = await until("a codename", () => source.output.match(/^ {4}((?:[a-z-]+ ){6}[a-z-]+)$/m));
  source.stdin.write(`\n${codename}\nThe harbour contract\n`);

  const page = await stage.page();
  await page.goto(stage.run("lanternpost-desk", "invite", "desk.toml", "robin"));
  await page.locator("#passphrase").fill("a long passphrase for a test");
  await page.locator("#code").fill(totp(await page.locator("#secret").innerText()));
  await page.getByRole("button", { name: "Set up my account" }).click();
  const address = await page.getByRole("link", { name: "harbour" }).evaluate((link) => link.href);
  const reply = page.getByLabel("Reply to the source");
  const note = page.getByLabel("Note for editors");
  const replies = () => page.locator(".mine .text").allInnerTexts();

  // sendSlowly sends a reply, and holds its request back until meanwhile is over.
  async function sendSlowly(text, meanwhile, { query = "", end = (route) => route.continue() } = {}) {
    await page.goto(address + query);
    let held;
    await page.route("**/send", (route) => (held ? route.continue() : (held = route)));
    await reply.fill(text);
    await page.keyboard.press("Control+Enter");
    await until("the request", () => held);
    await meanwhile();
    await end(held);
  }
  const leaves = (text) => until("the sent text to leave its box", async () => !(await reply.inputValue()).startsWith(text));
  page.on("dialog", (question) => question.accept());

  for (const query of ["", "?from=0"]) {
    await t.test(`the cursor stays in a note, at the address /c/ID${query}`, async () => {
      await sendSlowly("Thank you.", () => note.fill("I think th"), { query });
      await leaves("Thank you.");
      await page.keyboard.type("is is the treasurer");
      assert.deepEqual([await note.inputValue(), await reply.inputValue()], ["I think this is the treasurer", ""]);
    });
  }

  await t.test("what is typed meanwhile stays, with its cursor", async () => {
    await sendSlowly("First.", async () => {
      await page.keyboard.type("Do not post!");
      await page.keyboard.press("ArrowLeft");
    });
    await leaves("First.");
    await page.keyboard.type(" them");
    assert.equal(await reply.inputValue(), "Do not post them!");
  });

  await t.test("a second send waits its turn, and takes only what was there", async () => {
    await sendSlowly("One.", async () => {
      await page.keyboard.press("Control+Enter");
      await page.keyboard.type("Two.");
      await page.keyboard.press("Control+Enter");
      await page.keyboard.type("Thr");
      assert.equal(await reply.inputValue(), "One.Two.Thr");
    });
    await until("both to be saved", async () => (await reply.inputValue()) === "Thr" && (await replies()).includes("Two."));
    assert.deepEqual((await replies()).slice(-3), ["First.", "One.", "Two."]);
  });

  for (const reload of [false, true]) {
    await t.test(`a reply whose answer is lost is saved once, ${reload ? "after" : "with no"} reload`, async () => {
      const texts = [`Noon, ${reload}.`, `Bring it, ${reload}.`];
      const end = async (route) => {
        const body = route.request().postData();
        await page.evaluate(([to, form]) => fetch(to, { method: "POST", body: new URLSearchParams(form) }).then(() => {}), [route.request().url(), body]);
        await route.abort();
      };
      await sendSlowly(texts[0], () => page.keyboard.type(texts[1]), { end });
      await page.locator("#compose").getByRole("alert").waitFor();
      if (reload) await page.reload();
      await reply.press("Control+Enter");
      await until("the rest to be saved", async () => (await replies()).at(-1).endsWith(texts[1]));
      assert.deepEqual((await replies()).filter((text) => text.includes(`${reload}.`)), texts);

      await sendSlowly("No", async () => {}, { end });
      await page.locator("#compose").getByRole("alert").waitFor();
      await reply.fill("");
      await reply.fill(`No need to come, ${reload}!`);
      await reply.press("Control+Enter");
      await until("the new reply to be saved", async () => (await replies()).at(-1).endsWith(`${reload}!`));
      assert.equal((await replies()).at(-1), `No need to come, ${reload}!`);

      const yes = `Yes, ${reload}?`;
      await sendSlowly(yes, async () => {}, { end });
      await page.locator("#compose").getByRole("alert").waitFor();
      if (reload) await page.reload();
      await reply.fill("");
      await reply.fill(yes);
      await reply.press("Control+Enter");
      await until("the same words to be saved again", async () => (await replies()).filter((text) => text === yes).length === 2);
      await until("the box to empty", async () => (await reply.inputValue()) === "");

      for (const keys of reload ? [["Backspace", "."]] : [["Enter"], ["x", "Backspace"]]) {
        const touched = `${keys}, ${reload}.`;
        await sendSlowly(touched, async () => {}, { end });
        await page.locator("#compose").getByRole("alert").waitFor();
        for (const key of keys) await page.keyboard.press(key);
        if (reload) await page.reload();
        await reply.press("Control+Enter");
        await until("the box to empty", async () => (await reply.inputValue()) === "");
        await page.reload();
        assert.equal((await replies()).filter((text) => text.includes(touched)).length, 1, `after ${keys}`);
      }
    });
  }

  await t.test("a reply that is corrected after a failure goes whole", async () => {
    await sendSlowly("Come at 1", async () => {}, { end: (route) => route.abort() });
    await page.locator("#compose").getByRole("alert").waitFor();
    await page.keyboard.type("1:30");
    await reply.press("Control+Enter");
    await until("the box to empty", async () => (await reply.inputValue()) === "");
    await until("the reply to be shown", async () => (await replies()).at(-1).endsWith("1:30"));
    assert.equal((await replies()).at(-1), "Come at 11:30");
  });

  await t.test("a send that fails leaves all the text, and the cursor", async () => {
    const meanwhile = async () => {
      await page.keyboard.type(" More.");
      await note.fill("Priv");
    };
    await sendSlowly("Lost.", meanwhile, { end: (route) => route.abort() });
    await page.locator("#compose").getByRole("alert").waitFor();
    await page.keyboard.type("ate");
    assert.deepEqual([await note.inputValue(), await reply.inputValue()], ["Private", "Lost. More."]);
  });
});
