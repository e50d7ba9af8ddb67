// Forms that send a request and show its outcome.

/** @import {SelectOptions} from "./controls.js" */
import { adminCredential, requestJson } from "./api.js";
import { createGroup, createNotice } from "./dom.js";
import { reloadRoute } from "./route.js";
import { Component, createElement } from "./vendor/preact.js";

/**
 * @typedef {object} Field
 * @property {string} name
 * @property {string} title
 * @property {string} [type]
 * @property {string} [defaultValue]
 * @property {string} [placeholder]
 * @property {boolean} [required]
 * @property {SelectOptions} [options] Makes the field a select.
 */

/**
 * @typedef {object} FormProperties
 * @property {string} action The text of the button.
 * @property {Field[]} fields
 * @property {(values: Record<string, string>, data: FormData) => Promise<Child>} submit Returns what to show.
 */

/** @type {(field: Field) => Child} */
function createField({ title, options, ...attributes }) {
  const optionElements = options?.map(([value, text]) =>
    createElement(
      "option",
      /** @type {object} */ ({ value, defaultSelected: value === attributes.defaultValue }),
      text,
    ),
  );
  const control = options
    ? createElement("select", { name: attributes.name, "aria-label": title }, optionElements)
    : createElement("input", /** @type {object} */ (attributes));
  return createElement("label", {}, title, control);
}

/** @typedef {{isPending: boolean, outcome: Child}} FormState */

/** @extends {Component<FormProperties, FormState>} */
class Form extends Component {
  /** @type {(event: Event) => Promise<void>} */
  handleSubmit = async (event) => {
    event.preventDefault();
    if (this.state.isPending) return;
    const data = new FormData(/** @type {HTMLFormElement} */ (event.currentTarget));
    const entries = [...data].map(([name, value]) => [name, String(value).trim()]).filter(([, value]) => value);
    this.setState({ isPending: true });
    const outcome = await this.props
      .submit(Object.fromEntries(entries), data)
      .catch((error) => createNotice(`${this.props.action} failed: ${error.message}`, "bad"));
    this.setState({ isPending: false, outcome });
  };

  render() {
    const { action, fields } = this.props;
    const button = createElement("button", { class: "button primary", "aria-busy": this.state.isPending }, action);
    const attributes = { class: "controls", "aria-label": action, onSubmit: this.handleSubmit };
    return createGroup("form", createElement("form", attributes, fields.map(createField), button), this.state.outcome);
  }
}

/** A form with another `key` starts again from its default values. @type {(properties: FormProperties & {key?: string}) => Child} */
export function createForm(properties) {
  return createElement(Form, { key: properties.action, ...properties });
}

/** @returns {Child} */
export function createTokenInput() {
  /** @type {(event: Event) => void} */
  const storeToken = (event) => {
    adminCredential.token = /** @type {HTMLInputElement} */ (event.currentTarget).value.trim();
  };
  const attributes = { autocomplete: "off", defaultValue: adminCredential.token, onInput: storeToken };
  return createElement(
    "label",
    { key: "token" },
    "Admin token",
    createElement("input", { type: "password", ...attributes }),
  );
}

/** @type {(required: boolean) => Field[]} */
export function listPeriodFields(required) {
  const suffix = required ? "" : " (optional)";
  return [
    { name: "from", title: `From${suffix}`, type: "datetime-local", required },
    { name: "to", title: `To${suffix}`, type: "datetime-local", required },
  ];
}

/** Sends a change, and loads the page again. @type {(request: ApiRequest) => Promise<Child>} */
export async function submitChange(request) {
  /** @type {{message: string} | null} */
  const response = await requestJson(request);
  reloadRoute();
  return createNotice(response?.message ?? "Saved.", "good");
}
