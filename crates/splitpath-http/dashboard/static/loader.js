// Loads the data of the page that the route names, and keeps it current.

import { downloadFile, InvalidRequestError, NetworkError } from "./api.js";
import { health, waitForNextStatus } from "./health.js";
import { findPage } from "./pages.js";
import { getRoute } from "./route.js";

/**
 * What the frame shows. After an error, `view` is the last one of the same page, whose controls stay in use.
 * After a `reloadError`, `view` is still that of the route, so that a failure of the cluster discards no edited form.
 * @type {{pageName: string, isLoading: boolean, view?: View, error?: Error, reloadError?: Error, exportError?: Error}}
 */
export const loaded = { pageName: "", isLoading: true };

/** Only the newest load takes effect, so that a slow response cannot replace a later page. @type {Promise<void> | undefined} */
let pendingLoad;
/** The versions of the cluster's data when the newest load began. */
let loadedDataVersions = "";
let loadStartedAtMs = 0;

/** @returns {string} */
function getDataVersions() {
  const { publication, published_until, links_version, billing_version } = health.status ?? {};
  return JSON.stringify([publication, published_until, links_version, billing_version]);
}

/** @returns {Promise<void>} */
export function loadPage() {
  const page = findPage();
  const isReload = !loaded.isLoading && !loaded.error;
  loadedDataVersions = getDataVersions();
  loadStartedAtMs = performance.now();
  /** @type {(result: {view?: View, error?: Error, reloadError?: Error}) => void} */
  const storeResult = (result) => {
    if (pendingLoad !== load) return;
    const view = page.name === loaded.pageName ? loaded.view : undefined;
    Object.assign(
      loaded,
      { pageName: page.name, isLoading: false, view, error: undefined, reloadError: undefined },
      result,
    );
    pendingLoad = undefined;
  };
  const load = page.load(getRoute().parameters).then(
    (view) => storeResult({ view }),
    (error) => storeResult(isReload && !(error instanceof InvalidRequestError) ? { reloadError: error } : { error }),
  );
  pendingLoad = load;
  return load;
}

/** Whether loading the same route again can give another result. @returns {boolean} */
export function isStale() {
  if (pendingLoad) return false;
  const canRetry = loaded.reloadError || (loaded.error && !(loaded.error instanceof InvalidRequestError));
  const { showsStatus, reloadIntervalMs = Infinity } = findPage();
  const isDue = !loaded.error && performance.now() - loadStartedAtMs >= reloadIntervalMs;
  return Boolean(showsStatus || (!health.error && (canRetry || isDue || loadedDataVersions !== getDataVersions())));
}

/** @type {(name: string, format: string) => Promise<void>} */
export async function exportView(name, format) {
  // A value that is still being typed applies when it loses the focus, and the route changes in a later task.
  if (document.activeElement instanceof HTMLInputElement) document.activeElement.blur();
  await new Promise((resolve) => setTimeout(resolve));
  while (pendingLoad) await pendingLoad;
  loaded.exportError = undefined;
  const request = loaded.view?.exports?.[name];
  if (!request || loaded.error) return;
  await downloadFile({ ...request, parameters: { ...request.parameters, format } }).catch((error) => {
    loaded.exportError = error;
    if (!(error instanceof NetworkError)) return;
    waitForNextStatus().then(() => {
      if (loaded.exportError === error) loaded.exportError = new Error("the node answers again, so you can repeat it");
    });
  });
}
